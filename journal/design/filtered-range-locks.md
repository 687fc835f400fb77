# Range locks with a filter

## Problem
A scanning `UPDATE` or `DELETE` locked [every key of its range](range-locks.md). Deleting 500,000 old rows of 1.5 million by an unindexed date
stalled the inserts of current rows for 2.6 s, against 0.05 s on MySQL under READ COMMITTED.

## Options
These were compared on paper; only the last was built.

| Option | Defect |
|---|---|
| Lock only the matching rows, as InnoDB does at that level | Matching rows could appear during the transaction. READ COMMITTED is the default here, for applications that expect MySQL's REPEATABLE READ |
| Test the old and the new row whenever another transaction locks a key of the range | Every lock would need a read first, and the lock table cannot suspend |
| The scan locks the keys that match, and writers test their new rows against the filter | Chosen |

## How it works
The range grows with the scan as before, and waits for the holders of its keys, so it misses no pending row. It conflicts with all other
ranges, but once granted it covers no key. A writer that holds a key in it tests the new row, and waits for the range's owner if the row matches.

- **A counter update** in such a range takes the exclusive lock, so that the filter sees the whole new row.
- **A waiting writer already holds its key.** A second scan of the same transaction would wait for that key, and deadlock. So a scan with a filter
  passes a key that its holder has not written and is still testing.
- **A filter that fails or takes over about 1 ms matches.** One that is not a function of the row alone gets a plain range lock.
- **A filter that reads only the key columns of its range** gets a plain range lock too. It would block the same rows, and cost a lock for each.
- **Prepare records and spill files keep the range without its filter,** so no format has changed. After a failover, the range of one prepared
  transaction can include a key of another, and recovery grants both.

## Not done
A scan of a secondary index still locks all rows in its range. Its filter would have to test each write of such a row, also one that leaves the
index entry unchanged.

## Measured
One client deleted 500,000 of 1.5 million rows by an unindexed date, with autocommit, while another inserted current rows. The cluster had 2 aggregators,
4 leaves and 64 partitions on 8 cores. REPEATABLE READ stands for the former locks. The ranges are of three alternating runs.

| Locks | Slowest insert | The `DELETE` | A `DELETE` that matches none of 1 million rows |
|---|---|---|---|
| Whole range | 0.49 to 0.62 s | 0.36 to 0.40 s | 0.11 to 0.13 s |
| With the filter | 0.028 to 0.037 s | 0.48 to 0.62 s | 0.16 to 0.20 s |

The statement itself takes about 1.5 times as long. It evaluates the filter twice for each row, once for the lock and once in the scan, and locks each matching key.
