# Range locks

## Problem

A locking scan found a row, locked it and read it again. It never saw an uncommitted insertion, missed a
row whose index entry moved behind it while it waited, and kept nobody out of the range. Deleting a parent
left orphans, and ten of twelve two-client patterns that are safe on MySQL's defaults broke, among them
"`FOR UPDATE` finds nothing, then `INSERT`". The SQL tests ran on a fake whose locks never waited.

## Options

| Option | Verdict |
|---|---|
| Next-key locks, as in InnoDB | Not built. Every insertion needs a seek for its successor, and with hashed rows a gap in one partition spans thousands of keys of the others |
| Validate the ranges at commit | Not built. The application has acted on the answer by then, and gets errors where MySQL waits |
| Implicit locks: look into the write buffers of all open branches | Not built. Writers pay nothing, but each scanned row costs a lookup per branch |
| Exact key ranges in an interval map, beside ordered key locks | Chosen |

The key locks moved from a hash table to a B-tree, and every write now locks its key, also a local index
entry. A partition without ranges pays two tests for emptiness. The special key that made scans and moving
rows exclude each other is gone.

## Avoiding deadlocks

These cases were found on paper, before any code.

- Locking the range first and its rows afterwards deadlocks with the most ordinary transaction: it holds a
  row with `FOR UPDATE`, the scan waits for it, and its `UPDATE` is then inside the scan's range. So a range
  conflicts with key locks, and grows one entry at a time.
- Through an index the order is gap, row, entry. Writers lock the row before the entry, and two scans must
  meet in the gap before either has the row. A unique key that exists is protected by its row alone, because
  upserts and updates lock the two in opposite orders.
- InnoDB's gap locks are compatible, so two "find nothing, then insert" transactions deadlock. Exclusive
  ranges conflict here, so they queue.
- Waiting and retrying would starve a scan beside a busy counter, and a writer beside shared scans. A
  blocked request therefore keeps out later ones, except those of the transactions that it waits for.
- A scan locks partitions in parallel, so it deadlocks with a writer that goes in key order, which MySQL's
  scan would follow. If the victim has no locks from earlier statements, its statement runs again.

## LIMIT and SKIP LOCKED

No partition knows which of its rows are among the first. The old plan found candidates without locks and
locked them one by one, which locks no range. Locking up to the limit in each partition is right, but locks
3,200 times too many rows. Now a pass without locks finds the index key of the last row, and each partition
is locked up to it. Expressing that bound as a condition does not work: ranges use only the declared
columns of an index, not its primary key suffix, so the scan would go on and lock everything.

`SKIP LOCKED` needs no range and keeps the candidate plan, now for whole joined rows. Its first pass leaves
out locked rows, so a second worker no longer reads the whole queue. It could also skip a row whose holder's
`COMMIT` or `ROLLBACK` had returned. Asking the holder's coordinator would cost every queue worker a round
trip. Instead `ROLLBACK` waits for the release, and a request waits briefly for a durably prepared holder.

## What went wrong

A join with another partition loses the order of its first table, so `ORDER BY ... LIMIT 3 FOR UPDATE` sorted,
and locked the whole range. A cluster test showed it. The plan now remembers the order of the first scan.

`FOR UPDATE` of a reference table locked one copy, while foreign key checks lock the copy beside the child.
It now locks all copies.

Restarting only the youngest transaction was not enough. Two clients repeated `UPDATE ... WHERE state = 0` on
16 partitions without a pause, beside ten that inserted three such rows per transaction. Half of all
transactions got error 1213, because a scan that has queued behind another is older than the inserters. A
statement that can restart is now the preferred victim, and wins in its tenth attempt so that it cannot
starve. That leaves 5% in this extreme case (three runs of 2 s; 0.2.0, without ranges, had 0.3%). Eight queue
workers beside four producers went from 1% to none, and six other patterns had none either way. Removing the
rest needs a scan that drains all partitions before it locks any; that is not built.

## Cost

The marketplace takes no range lock. `twinleaf-bench marketplace run --scale 5 --connections 256`, one
aggregator with 4 threads and two leaves with 2, on an idle 32-core EPYC; five alternating runs of 8 s.

| Commit | Statements/s, median and range | Server CPU per statement |
|---|---|---|
| 211e99d, before | 199,200 (187,300 to 210,400) | 37.0 µs (35.0 to 39.0) |
| 2000d08, range locks | 197,300 (190,500 to 206,300) | 37.6 µs (35.6 to 38.7) |

The medians differ by 1.0% and 1.6%, which is less than the spread of either.

Statements that now lock cost more. `INSERT ... SELECT COUNT(*)` over 524,288 rows takes about 50 ms instead
of 14, because it leaves the scan threads. `INSERT ... WHERE NOT EXISTS` through a local index fell from
3,200 to 550 a second with 12 clients on one key, and from 3,205 duplicates to none.
