# Backup format and restore

## Problem

A backup must be consistent across all partitions while writes continue, and must load into a
cluster of another size. The default partition count follows the leaf count, so another size usually
means another partition count too.

The first design streamed the rows of one REPEATABLE READ snapshot through one aggregator thread, at
about 60 MB/s on a saturated machine, and started again when a leaf failed. At that rate 15 TB take
three days, in which one of 200 leaves would probably fail. Two things had to change: who does the
work, and what a failure costs.

## What survives a failure

| Option | For | Against |
|---|---|---|
| One snapshot, and start again (release 0.1.0) | No cost for writes | See above. The snapshot also keeps every leaf from discarding old versions |
| Each leaf writes RocksDB checkpoints | Nearly free | Not at a cluster-wide timestamp, so prepared transactions need resolving at restore. It fixes the partition count and the storage engine, and is lost with the leaf |
| Both copies pin the state at one log record | No cost for writes | A replica has no overlay of undecided transactions, so that must be shipped. Survives one failure per pair, and none on a pair that runs alone |
| Take a new snapshot and write only the differences | Simple | Reads everything again; with even writes every block differs |
| Copy without a snapshot, log the written keys, read those in one snapshot at the end | No long snapshot. Any failure costs one block, or the last step | One more small entry for each written row meanwhile |

The last was built. A key that the log lacks has had one value from the start of the log to the final
snapshot, so it does not matter when it was copied.

The log could have been a hidden index. That needs a new version of each table, so a backup would wait
for open transactions and give REPEATABLE READ readers error 1412. It is therefore in the transaction
engine, and starts with a fence of an id that no table has. Its entries are added when a write set is
encoded, not when its record is appended: a snapshot sees a transaction that is still prepared only
through the write set. For the same reason the fence waits for prepared transactions.

## Who writes the files

| Option | Outcome |
|---|---|
| Leaves write to shared storage | Not built. 200 more machines need the mount and an option, and the existing set-up needs a second path |
| Leaves compress, one aggregator writes | What happens without shared storage |
| Leaves compress, every aggregator that sees the directory writes | Chosen. The copies share no snapshot, so any thread can take any partition. A restore needs all aggregators anyway, because it routes rows anew |

No setting says whether storage is shared. An aggregator that fails a task for any reason is left out,
and only an error on the statement's own aggregator is final. Each block's checksum is seeded by the
backup and the partition, so an aggregator with another backup of the same name loads nothing from it.

## Measurements

`python3 -m bench.backup --rows 1048576`: 220 MB of rows, one thread for each node, one aggregator for
each pair, one disk. Three alternating runs on an idle 32-core machine.

| Leaves | Statement | 0.1.0 | Parallel tasks |
|---|---|---|---|
| 2 | Backup | 0.73 to 0.95 s | 0.37 to 0.40 s |
| 8 | Backup | 0.98 to 1.05 s | 0.19 to 0.23 s |
| 2 | Restore | 3.9 to 4.8 s | 4.5 to 5.1 s |
| 8 | Restore | 2.4 to 2.5 s | 1.3 to 1.7 s |

The restore was still bound by the leaves, at about 10 µs of CPU for a row's two copies.

Sorted runs, measured in the same way against the parallel tasks with row transactions:

| Leaves | Row transactions | Sorted runs |
|---|---|---|
| 2 | 4.6 to 6.0 s | 1.4 to 1.7 s |
| 8 | 1.4 to 1.6 s | 0.95 to 1.2 s |

## Latency of other statements

The first parallel version was worse than 0.1.0 here. With 8 leaves, 20,000 statements/s and backups in
a loop, the p99 of reads rose from 1.1 ms to 6.5 to 7.0 ms; under 0.1.0 it rose to 2.3 to 2.8 ms.

| Guess | Change | Result |
|---|---|---|
| Backup scans delay other scans | A chunk ends a scan's turn | The median of dashboards fell from 5.5 to 7.7 ms to 2.7 to 3.4 ms, together with faster scans |
| Large syncs delay the leaves' logs | Sync each MiB instead of 8 | With the change above, reads still had a p99 of 7.0 to 10.8 ms |
| The shared disk is the cause | Write the backup to memory | Wrong: 7.0 to 11.7 ms |
| Bursts of chunks occupy the shard's and the SQL thread | Each task takes blocks evenly, at up to 80 MB/s | 1.7 to 2.3 ms, against 0.7 to 1.1 ms without a backup. Writes: 4.2 to 6.5 ms instead of 10.6 to 14.5 ms |

The last two rows are three runs each with 4 leaves and 10,000 statements/s, on 16 cores of a shared
machine; a first run with cold caches is left out. The limit makes a backup of 440 MB take 0.9 s instead
of 0.3 s, so a small idle cluster is no faster than under 0.1.0. It was kept, because the rate still
grows with the leaves: 160 MB/s each would copy 15 TB on 200 leaves in 8 minutes. A limit that follows
the load was not tried. The read of the changed rows has no limit.

## Restore

Loading through `INSERT` would be the least code, but a batch whose outcome is unknown cannot be
repeated in a table with a hidden key. So the backup includes hidden keys. The first design wrote
entries in transactions with "insert, or match what is there". Now each 2 MiB of rows become sorted
runs ([bulk-load.md](bulk-load.md)). They depend only on the backup, so a repeated task overwrites its
own. All tables are one load, so a partition ingests once.

A merge holds one block of every run that overlaps. Rows overlap only with those of other source
partitions, but a global index gets a run from every batch: millions at 15 TB. So such indexes get
runs of their own, whose blocks shrink down to one entry. That bound is calculated, not measured.

The rows go into a database under a name that no user can give, and one catalog version moves the
tables to the real name. Foreign keys exist only from that version on, so the order of the tables
does not matter.

The master drives other jobs, but it need not have the files. A backup or restore is therefore a job
that names an aggregator's boot as its owner; the master only rolls it back when that boot ends.

A checksum in each file does not notice a valid file in the wrong position, so the manifest holds
each segment's size and checksum too. A test copies one file over another.

## AUTO_INCREMENT

A restore continued above the highest restored row, and so handed out the ids of deleted rows again.
Copying the allocators' entries would tie a backup to the partition count. Instead the backup reads
their highest value after its snapshot, and stores it as the table's `AUTO_INCREMENT` option. The
manifest already had that field, so the format did not change.
