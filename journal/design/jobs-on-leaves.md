# Row passes on the leaves, and indexes from sorted runs

## The problem

Every batch of a backfill or rewrite was a transaction of one thread of the master, with a lock and a log entry for each row. A global
index of 12 million rows took 142 to 229 s on one pair, and more leaves could not help.

## Where batches run

A batch writes to other partitions, so it needs a coordinator. Leaves got job threads with ordinary coordinators, which run the
existing batches unchanged. The protocol that spread the tasks of backups became `jobs::TaskService`, and now serves both.

The cursors stay in the catalog. Logging them with each batch would save at most 2 s of repeated work after a failover, and turn
read-only validations into writes.

Job threads have normal priority, because clients wait for the row locks of their batches. Their scans run on the scan threads.

## Sorted runs beside concurrent writes

Ingestion overwrites whatever writers have done to the index. Only the last of these options was built.

| Option | Verdict |
|---|---|
| Ingest while writers maintain the index, and repair the keys that they touched | Stale entries are false duplicates for writers, and an ingested entry can overwrite a true duplicate |
| Scan one snapshot, and replay the log | Pins a snapshot and the log for hours, and a failover restarts the scan |
| Record the first before-image of each changed row | Adds a read to the commit path, and counter updates have no before-image |
| Record the changed keys, as backups do, and store what the scan saw | Writes the entries twice, but needs no change of the transaction engine, and makes batches idempotent |

## Measurements

`python3 -m bench.large_index` ran once for each figure, on one pair with four threads a leaf, while four clients updated the indexed
column. The machine's 32 cores were busy with builds, so these are not figures for the manual.

| Statement | Rows | Time | Writes a second (without the job) | p99 in ms (without the job) |
|---|---|---|---|---|
| `CREATE GLOBAL INDEX`, before (6bb53e3f) | 12 million | 85.2 s | 309 (532) | 28.5 (35.4) |
| `CREATE GLOBAL INDEX` | 12 million | 11.3 s | 867 (868) | 27.6 (18.6) |
| `CREATE GLOBAL INDEX` | 4 million | 5.9 s | 681 (726) | 22.8 (25.2) |
| `CREATE INDEX` | 4 million | 5.7 s | 313 (726) | 61.2 (25.2) |
| `MODIFY` from `INT` to `DECIMAL` | 4 million | 19.8 s | 458 (726) | 29.0 (25.2) |
| `ADD SHARD KEY`, with three secondary indexes | 4 million | 69.2 s | 536 (726) | 20.6 (25.2) |

The gains of the two changes were not measured separately, and neither was the scaling with the leaves. A shard key change still takes
one transactional pass for the rewrite and one for each index.

## What went wrong

- The first tests compared a global index with its table through a range condition. The planner never uses a global index for that, so
  they compared the table with itself. They now check the plan.
- The pause after a pass of row expiration was a multiple of the whole pass. Eight seconds of retries under `LOCK TABLES` then stopped
  expiration for minutes. Only successful scans count now.
- The simulator's corrupt messages crashed the master with a cursor outside its partitions. Returned cursors are validated now.
- The new timing exposed an older deadlock. Two transactions shared a counter, and their next updates were planned for a version with
  hidden columns, in which they are no counter updates. Both then needed the exclusive lock. A rewrite now begins with a version in
  which no new sharing starts. By the same reasoning the deadlock remains possible if the shared counter is in another table, or if
  the change adds an index on the counter. Neither case was reproduced.
