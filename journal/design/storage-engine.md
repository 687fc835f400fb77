# An LSM tree of our own beside RocksDB

## Problem

With 44 million marketplace rows and a limit of 512 MiB, no five-minute run met the latency limits. RocksDB's reads
took about 11 µs of a statement's 70, its compactions 4, and its iterator most of the dashboard. Its filters and indexes
were one block for each file, so they had to fit into the cache as a whole. It had also needed many
[corrections](storage-recovery.md): a discarded read error, an abort in level 0, three for `DeleteFile`. Two faults
remained: the loop waited for the syncs of an ingestion, and a damaged block of a *dropped* partition ended the leaf.

## Options

| Option | Verdict |
|---|---|
| Tune RocksDB further | [Five attempts](uncached-reads.md) were within the noise |
| A cheaper table format through `TableFactory` | Not built. `TableReader`, `TableBuilder` and `GetContext` are private headers that Debian does not ship |
| Our own reader of RocksDB's files | Not built. It would have to repeat range tombstones and sequence numbers, and compaction would cost the same |
| LMDB | Not built. It reads through `mmap`, so a miss blocks the loop, and a random update rewrites a path of pages |
| An LSM tree for exactly this use (chosen) | Below |

## Design

The store has one writer, no log of its own, and snapshots that are read by known code. That removes most of what makes
RocksDB general.

- **Files have no versions.** A snapshot keeps the list of files that it began with. Only memtables have sequence
  numbers, and those advance with snapshots, not with writes. A memtable that a snapshot still needs after the next flush
  is written to a temporary table, so snapshots take no memory. The cost is disk space: a long snapshot keeps the files
  that compactions replace.
- **Files have no range tombstones.** A level lists slices, each a table and a key range. Deleting a range shortens
  slices, and a table without a slice is deleted. One that has lost 1 MiB or a quarter is rewritten. Dropped data is never
  read again, so its damage does not matter. A compaction that runs meanwhile gets the same cut when it commits.
- **An ingestion is one change of that list.** A table goes to the lowest run above all entries in its range. The test is by
  entries, not by file bounds, so a new table or partition always reaches the last level.
- **Indexes and filters come in segments** of 128 blocks. Only the list of segments must stay in memory. The cache for
  the rest has no hash table and no lock on a hit: each segment has a slot with a pin count. There is no cache of data blocks.
- **The last level has filters of 5 bits for each key**, which are cached only in spare memory. A checkout looks up three
  absent keys.
- **Compactions pause** for four times their last step of 128 KiB, until level 0 has six runs.
- **The loop takes no lock that is held across I/O**, and never closes or deletes a file.

The first version, the unreleased commit f09a982, replaced RocksDB and converted each store at its first start, which took 8 s for
two leaves of 0.9 GiB. The next two sections are about that version, and the later ones about its port.

## Measurements

One 8-core virtual machine that also ran the clients; 44 million rows, 512 MiB, one leaf down, 512 connections. Three
alternating runs of 10 to 15 s, of builds that differ only in the engine.

| | RocksDB | LSM tree |
|---|---|---|
| Cached files, 50,000/s: CPU of the shards, µs | 38.5-41.0 | 33.0-33.5 |
| CPU of the dashboards | 11.2-11.8 | 4.7 |
| Read p99, ms | 22, 42, 1,974 | 9.4-12.2 |
| From the disk, 35,000/s: CPU of the shards | 74-78 | 58-62 |
| CPU of the dashboards | 18-20 | 8.3-9.1 |
| Read p99, ms | 35-68 | 9.8-10.8 |
| Closed loop, cached | 52-57k/s | 68-78k/s |
| Closed loop, from the disk | 41-43k/s | 53-62k/s |

Single runs on such a machine, with the CPU seconds of one leaf:

| | RocksDB | LSM tree |
|---|---|---|
| Inserting the 44 million rows; flushes and compactions | 158 s; 364 | 98 s; 132 |
| Their files | 930 MiB | 986 MiB |
| `LOAD DATA` of 10 million rows with an index | 14.2 s; 26 | 13.6 s; 24 |
| An uncached scan of them | 2.0 s; 7.3 | 0.5 s; 1.2 |
| 300,000 lookups through the index | 1.8 s; 6.4 | 0.6 s; 1.6 |
| A refill from them | 3.1 s; 11 | 1.6 s; 3.4 |
| Writing 100 rows of 4 MB | 5.9 s; 10 | 5.7 s; 5.6 |
| A million rows through a queue table | 16.9 s; 38 | 7.4 s; 9.3 |
| Return of 8.2 GiB after `DROP TABLE` | 3% stayed, by a [fault](storage-recovery.md) | 4.0 s |

In a profile at 50,000/s, lookups and short scans in the tree took 12% of the leaf's samples, or 4.5 µs for each statement.
Most of that is the processor's cache misses and the `preadv2` call; LZ4 is a fifth.

Memory for each GB of files, which holds 54 million of these short entries:

| Part | MB | At 150 GB, by calculation |
|---|---|---|
| Lists of segments, always resident | 0.7 | 0.1 GB |
| Block indexes | 6.5 | 1.0 GB |
| Filters above the last level | 10.1 | 1.5 GB |
| Filters of the last level, optional | 43 | 6.5 GB |

Under a limit of 128 MiB, whose index cache holds a quarter of the first three, one closed loop on cached files gave
64,000 statements/s. RocksDB gave 11,000.

## What went wrong

- A level's score was capped at 3, so that level 0 would never wait for a large ingestion. Under a lasting overload
  level 0 always scores 9. So the next level was never compacted, and each compaction of level 0 rewrote more. A load
  under a limit of 128 MiB on an overloaded machine stalled for nine minutes. Without the cap, such a load of
  16.5 million rows wrote 4.4 GB instead of 8.1 and took 125 s instead of 159. RocksDB, beside both, took 200 s.
- Threads that start on demand inherit the priority of whoever needs them first, which can be a scan. They now start
  with the store.
- Huge pages under 512 MiB again gained nothing measurable (66 against 67 µs), and cost 125 MiB.

## The port

Release 0.3.0 had meanwhile fixed several losses in the RocksDB store. A plain port would have compiled without those fixes, because
`RowStore` had defaults for the disk reserve and for uncached snapshots. All its methods are pure virtual now.

| Need | Options | Choice |
|---|---|---|
| The old copy of a partition stays until the new one is durable | A file for each finished copy, as with RocksDB, or a staged run in the manifest | The manifest. One atomic write then both publishes the copy and forgets it, so no start can publish it twice. In f09a982, `Finish()` replaced the range at once, and the `DropPartition()` that now follows would have deleted the new copy |
| Migration | Conversion at the start, or a rebuild from the partner | The rebuild. It is reversible, `CHECK REPLICAS` verifies it, and it needs no code |
| Tests of power losses | `io::File` for tables, or an interface for immutable files | `io::TableDisk`. `io::File` allocates a string for each read, evicts a file from the cache when it syncs, and syncs the directory for each new file |
| Compactions on a disk that has only its reserve | Refuse all, or admit those that free space | They get half of the free space. After a lack of space they also go first, or the most urgent compaction would fail forever in front of them |
| A table that cannot be opened | Give up the store, or salvage | The manifest has the key range of each slice, so only the partitions in those ranges are given up. A table of level 0 usually covers them all |

The checksums had been the only validation. Contents with a valid checksum could make the index, the filter or the manifest read out of
bounds or abort. They are now validated when they are loaded.

Not ported: the admission filter and the scan policy of the row cache, which together had saved 5 to 10% of the file reads. They need a measurement of their own. The engine's threads also keep it out of the simulator, so its fault
test has seeded faults but no repeatable schedule.

Three faults were put in to check the tests, and each failed one: no sync of a table, no flush of the old copy's deletion before
`Publish()`, and no publication at a start. The tests of f09a982 could not have found the first.

## The port against RocksDB

One build with both engines, on 8 cores of an otherwise idle 32-core AMD EPYC virtual machine: `bench.larger_than_memory` with 44 million
rows, 512 MiB, 512 connections, 3 aggregator threads, 4 leaf threads and one leaf down. Three alternating runs, each 11 s at each rate
after 2 s of warm-up. `verify` found no violation on either engine.

| | RocksDB | LSM tree |
|---|---|---|
| Cached, closed loop, statements/s | 90k, 108k, 94k | 118k, 124k, 96k |
| Its CPU time for each statement, µs | 89, 67, 77 | 53, 49, 61 |
| Cached, 90,000/s: read p99, ms | 6.6, 25, 12 | 4.3, 5.1, 27 |
| Cached, 100,000/s: read p99, ms | 20, 101, 32 | 30, 20, 67 |
| From the disk, closed loop | 66k, 64k, 61k | 102k, 111k, 95k |
| Its CPU time, µs | 99, 98, 108 | 66, 60, 70 |
| From the disk, 50,000/s: read p99, ms | 7.9, 47, 29 | 5.7, 5.7, 6.0 |
| Loading the rows, one run | 147 s | 66 s |
| A leaf's peak memory in that load | 431 MiB | 312 MiB |

The cached closed loop came first after a restart, which understates both. The LSM tree's third run waited ten times as long for its host as
the others. [The tail at 100,000/s](leaf-tail-latency.md) came from the aggregator.

## The default

We set four conditions before the port. The engine became the default of new directories on this evidence:

| Condition | Evidence |
|---|---|
| Seeded tests of power losses, torn writes, `ENOSPC` and `EIO` | `LsmTreeModelTest` |
| One contract test suite for both engines | `RowStoreTest`, `RowStoreModelTest`, `IngestionTest` |
| The scenarios of full disks, power losses and damage pass repeatedly and unchanged; the decoders are fuzzed | Five runs of eight scenarios on a busy machine, 1.07 million checked operations, no violation and no other run. The fuzz target `lsm_files` |
| A pair with one leaf on each engine stays `equal` through a long run on tens of GB | `bench.mixed_engines --scale 8000`: both engines took 880 million rows in 15 minutes, which made 19.9 and 22.5 GB of files. Two rounds of 80 s followed, with 60,000 statements/s, a kill of each leaf, and 21 million old rows updated. All 32 partitions were `equal` after each, and `verify` was clean |

The last run has the size but hardly the length that we had in mind, which was eight hours. It ended before its first rebuild. A run on 0.4 GB under a limit of 128 MiB
stayed equal through 32 rounds of 50 s, with 8 rebuilds and 59 million old rows updated. Separately, a model that had
not written the engine checked it against an exact model of the rows, on less than 1 GB: kills, about 35 power losses during flushes, full disks, about
25 damaged files and rebuilds in both directions. It found no loss, wrong answer or crash.
