# Transactions that exceed the memory

## Problem

A transaction could write 131,072 keys in a partition, and a locking read could return 64 MiB from one. So a `DELETE` of 1.2 million
rows, or an `INSERT ... SELECT` of 2 million, got error 1197 with 8 partitions. Five things grew with the statement: the source rows,
the write buffer, the undo log, the locks, and the write set that readers see after the commit.

## Options

| Option | Verdict |
|---|---|
| Commit in batches | Not atomic |
| Run it as a bulk load | A load only inserts, needs the master and autocommit, checks no foreign keys, and blocks the table while it ingests. Not built |
| Log each spill as staged rows | Every merge of runs would be replicated, although an open branch does not survive a failover. Not built |
| Spill to local files, and stage one merged run at the commit | Chosen. It extends the staged commit, with the same record types, and SQL's write path needs no second version |

| Locks | Verdict |
|---|---|
| Escalate to ranges | A `DELETE` of old orders touches all of an index on the customer, so it would block every new order. Not built |
| Keep them exact, in the runs | Chosen. Other lock requests in the partition pay a search of those runs while the branch exists |

| Staged form | Verdict |
|---|---|
| The existing parts of one batch | A new primary must read all of them into memory |
| One row for each entry | Each copy would insert every entry into its memtable twice. Not built |
| Blocks of 8 KiB, under their last key | Chosen. The row store is the index |

For a summary that should not lock its source, READ COMMITTED could not be the trigger by itself, because it is the default here and
the default locks. Some drivers assign that level on every connection, and `INSERT ... SELECT MAX(id) + 1` or `WHERE NOT EXISTS` rely on
the locks. So it takes both an assigned level and `GROUP BY`.

## Measurements

One run on a busy machine, with 4 million rows of 250 bytes, 4 leaves, 8 partitions and 256 MiB for each node.

| Statement | Wall time | CPU of the aggregator | CPU of all leaves | Peak memory: aggregator, leaf |
|---|---|---|---|---|
| `INSERT ... SELECT` of 2 million rows | 26.5 s | 6.6 s | 76 s | 76, 210 MiB |
| `DELETE` of 1.2 million rows, with one local and two global indexes | 11.5 s | 1.6 s | 22 s | 63, 196 MiB |

The random fault test passed 750 seeds with thresholds of 0 to 400 bytes.

A script of batch jobs over 4 million orders took 199 s with 2 leaves of 2 GiB and 16 partitions, at a load average of 40 on 32 cores.
Point reads waited for up to 0.49 s, and an independent `fdatasync` for 0.16 s at most. In an earlier run the master once declared a leaf
stalled, which rolled back one statement. The probable cause is that eight branches each released 90,000 locks in one iteration of the
loop. They now take turns; the effect of that is not measured.

## What remains

- The closed timestamp waits while the committed rows are applied. To avoid that, readers of the log must take the rows from the staged
  parts, which can precede the point at which they start, and before-images must be staged too.
- The rows of `INSERT ... SELECT` pass through the aggregator, as do those of a `DELETE` or `UPDATE` that changes global indexes or
  has foreign key actions. In the runs above that is under a tenth of the CPU time, but it is one thread however many leaves there are.
