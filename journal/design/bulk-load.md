# Loading more rows than a transaction holds

## Problem
`LOAD DATA` must be atomic. As one transaction, 2 million small rows made a leaf's loop stall at the
commit for so long that the master declared it failed. Leaves also buffer a transaction in memory,
so no limit that protects them admits 10 million rows.

The first design committed batches into unpublished indexes and swapped those in. It took only an
empty table, and loaded 629,000 rows/s at 7.5 µs a row. The aggregator spent 1.7 µs of that on one
thread, which by itself caps the rate near 600,000 rows/s. RocksDB's library was 42% of all samples,
mostly memtable inserts. So both ends had to change.

## Options
Only the first design and the last were built; the verdicts on the others are estimates.

| Option | Verdict |
|---|---|
| Commit each batch | Not atomic |
| Spill open transactions to disk | Covers every case, but changes locks, overlays, prepare records and recovery, and keeps the cost per row |
| Commit each batch into unpublished indexes, then swap them in | The staging is kept for `IGNORE` and `REPLACE`, where a row must see the earlier ones |
| The same with blind writes | Still a memtable insert, a flush and compactions per row and copy, and no duplicate detection |
| Build SST files on the aggregator | It would have to sort the whole file, on its own disk |
| Build them on the primary and replicate their bytes | Halves the merges, but a record must be small and a file large, and the log would hold RocksDB's format |
| Replicate sorted runs as ordinary values; each copy merges and ingests them | Chosen |

## Design
1. The session's thread splits the file. Workers convert a batch, encode and sort its entries by
   partition, and compress them into blocks of up to 16 KiB. Ids are generated in the file's order.
2. A block is an ordinary value, written in a single-partition transaction. So runs inherit
   durability, failover, catch-up, snapshots and rollback, at one lock and one memtable insert for
   hundreds of rows. A repeated write is harmless.
3. A block's key starts with its first entry's key. One forward scan then delivers blocks just when
   the merge needs them: no seeks, one open block for sorted input, one per run for shuffled input.
   Blocks shrink as runs multiply, so 8,000 runs take under 20 MB and 100,000 about 64 MB.
4. The aggregator asks every in-sync copy to merge its runs into SST files. Equal neighbours are
   duplicates. Nothing is visible yet and nothing waits.
5. The master makes the table read-only, and the primaries compare the new unique keys with the stored
   ones. It closes the table, has the copies ingest their files, logs one record that replaces the runs
   by their rows, and opens the table. An empty table is no special case.

The record is the truth, and the requests to the copies only do its work early. A copy that has
missed them pauses the partition's apply at that record and merges then. Relying on the record alone
would be simpler, but every write to the partition, for any table, would wait for the ingestion.

For appending, copying the table into new storage would never block readers, but costs as much as the
table. Range locks with a prepared ingestion would block only the affected partitions, but change the
lock table, the overlay and recovery. Closing the table needs neither. Its price: writers of the table
wait for the key check, and a master failure in the last steps holds the table until the election.
A lost pair held it too, so [a table lock](table-locks.md) later replaced the catalog states of step 5.

## Measurements
The `bulk_load` workload of `bench.comparison` (10M sorted rows, 8 server cores) ran three times
alternately on an idle machine. The new commit also has other changes to the row store and the commit
path. The CPU time ends with the statement, so it lacks the later compaction described below.

| | Rows/s | CPU, µs a row |
|---|---|---|
| Before (9948011) | 626k (587-652k) | 7.5 (7.5-8.0) |
| After (ea83a68) | 2,703k (2,569-2,790k) | 2.2 (2.1-2.3) |
| PostgreSQL 15 with a synchronous standby | 583k (572-625k) | 2.5 (2.3-2.7) |

The rest of this section is one run each on a shared machine, with 16 cores for one aggregator and one
pair of 4 threads each.

| Input | Rows/s | Aggregator, µs a row | Each leaf |
|---|---|---|---|
| 10M rows, sorted | 2.6M | 1.4 | 0.8 |
| 5M, shuffled | 2.1M | 1.5 | 1.1 |
| 3M, shuffled text keys | 1.7M | 1.9 | 1.3 |
| 3M, shuffled, with a local and a global unique index | 1.0M | 2.8 | 2.4 |
| 200,000 rows of 2 KB of random hexadecimal digits | 53k (106 MB/s) | 25 | 39 |

The changes depend on each other and were not timed singly. By thread, the workers took the
aggregator's serial part from 1.7 to about 0.3 µs a row, and the runs took the two leaves from about 5.8 to 1.5.

While 10M rows loaded, the p99 of point statements on another table rose from 5-6 to 6-8 ms for reads
and from 7 to 16-23 ms for writes, on a machine whose disk was shared.

Appending 5M shuffled rows between the keys of a table of 5M and of 10M rows took 2.3 and 3.3 s. The
slowest read of that table took 47 and 68 ms, and its slowest write 169 and 434 ms.

The job has a fixed cost: 150,000 rows took 0.3 to 0.4 s, and 100,000 rows in one transaction 0.2 s.
So the threshold between the two stayed where it was.

What remains: after a load into a small store, a compaction costs another 0.9 µs a row. Flushed runs
span all partitions, so the next compaction from level 0 rewrites the ingested files. For wide rows,
over a third of the samples were page faults of new memory, as the runs pass through memtables and
the block cache.

## Faults
Besides the tests in `tests/cluster/operations/test_bulk_load.py`, 32 appends to a table with a global unique
index each met a SIGKILL of one leaf, both leaves or the master, while copying, checking or ingesting.
All succeeded, with the expected number of rows and index entries, and no copies differed. The
simulator's workload has no such load.

## What went wrong
- A leaf killed after its first load did not restart: "partition 0 has rows but no checkpoint". An
  ingested file is durable at once, while the partition's earlier state was only in a memtable. A
  flush now precedes the ingestion. For the same reason the record stores the partition's position
  together with the deletion of the runs; else replay could apply an old delete to an ingested row.
- The internal error for a duplicate had the number of "not serving", so the key check was routed
  again for ever.
- With 128 partitions, batches of 16 MiB took an aggregator with a limit of 256 MiB to 307 MiB. The
  batch size now follows the limit, and the same load peaks at 160 MiB.
- Copies ingest at different moments, so `CHECK REPLICAS` reports `failed` for such a partition
  instead of comparing it.
- In the first design, the swap reported "the table has rows" as error 1213. The job runner repeats a
  task after that error, so the load hung. It is now error 1020.
- RocksDB 7.8's per-prefix memtable insertion hint, meant to speed up loads, aborted every leaf: a
  range deletion with the same prefix reuses the hint in another skip list.
