# Reads of rows that are not in memory

## Problem

With 44 million marketplace rows and a limit of 512 MiB, one leaf served about 12,000 statements/s within
the latency limits, against 160,000 on cached data, although the operating system held all files. A read
that missed the caches took a snapshot, woke a worker and ran again, and its rows were not kept. Filters
took more than half of the block cache.

## What was built

1. **Reads on the loop.** A RocksDB file system reads with `RWF_NOWAIT` while a statement runs on the loop,
   up to 256 KiB for each attempt. If a block is not in the operating system's cache, the attempt fails,
   its fiber waits for an io_uring read of that block, and it runs again. After six blocks it goes to a
   worker as before. A fiber cannot wait inside RocksDB, which keeps thread-local state.
2. **One cache.** The pages of the ordered cache became sparse. An entry says whether the keys up to the
   next entry are cached too, so a page holds single rows, short ranges and whole intervals alike. Each entry
   has a use count of two bits. The hash table of single rows is deleted.
3. **Less filter memory.** The last level and ingested files have no filters. The others have 8 bits for
   each key and for each first key part.
4. **Levels sized by the write buffer.**
5. **Paced scans.**

| Option for the cache | Verdict |
|---|---|
| A hash table of rows and of whole prefixes, beside the pages | Not built. A lookup would be faster, but cached dashboards and snapshots need the ordered tree, so two caches would remain |
| Sparse pages (chosen) | One structure for all reads |
| The same with truncated key prefixes, or with repacking at eviction | Not built. Each adds about a fifth of capacity, which by calculation is two points of hit rate at this skew |
| An engine of our own | Not built. After these changes RocksDB's reads are about a third of a shard's time |

## Measurements

**Steps 1 to 3 were measured only together.** On an 8-core machine that also ran the clients, the closed loop
gave 14,000 to 15,000 statements/s before, with both leaves up, and 57,000 to 64,000 after, with one leaf down.

The rest of this table is from such machines too, with one leaf down and a fixed rate. Each figure is one run of
15 to 40 s. Two runs without any change gave 48.5 and 46.6 µs for the shards, so only the first row is beyond
the noise.

| Change | CPU per statement | Kept |
|---|---|---|
| First level 16 MiB instead of 256 MiB | Compaction 18.0 to 0.6 µs. About 4 µs once lower levels compact | Yes, as four write buffers |
| No prefix filters | Shards 48.9 µs | The filters stay: with a deep level 0 or files on disk, each skipped file is a read |
| Pinned indexes and filters, and no data blocks cached by lookups | Shards 44.7 µs | No: memory would grow with the data |
| Huge pages under a limit of 512 MiB | Shards 44.9 µs | No |
| One miss in 8 admitted instead of one in 2 | Shards 48.0 µs | No |
| Eight files in level 0 instead of four, and an index without delta encoding | Shards 40.5 against 40.3 µs | No |

Compaction was the surprise. A shard's files were smaller than RocksDB's default first level, so every
5 MB of flushes rewrote all 234 MB.

In a profile of the leaf, RocksDB's lookups took 15% of the samples, its short scans about 8%, the cache 5% and the
dashboard over four million rows 27%.

## Dashboards

Every third second had a read p99 several times that of the others. The scan threads had a low priority, but
Linux places a woken thread on an idle core, and a core with a scan is not idle. Four scans therefore left four
cores to seven busy threads.

| Option | Result |
|---|---|
| `SCHED_IDLE` for scan threads | The p99 fell from 105 to 63 ms on a saturated machine (52 without dashboards), but the dashboard took 5.4 s instead of 1.4. Under lasting load a backup would starve, and a thread cannot leave that policy without privileges |
| The same on one core | 37 ms, and 7.4 s |
| A scan pauses for twice its last time slice while its shard is busy (chosen) | On 8 server cores at 70,000 statements/s, the read p99 fell from 17.0 to 7.1 ms. That build also had the poll interval and a lower priority for compactions |

## What went wrong

- A refilled leaf answered with a p99 of 12 s. `SstFileWriter` ignores `optimize_filters_for_hits`, so the copy
  had filters for all its keys, which by calculation exceed the block cache. Without them the latency was normal
  again once the refill had ended.
- Just after a load of 44 million rows, a closed loop gave 24,000 statements/s at 368 µs. Compaction was behind,
  but we did not separate its CPU from the larger upper levels. The benchmark now waits until the leaves are idle.

## Runs of five minutes

Runs of 9 s met the latency limits at 85,000 statements/s cached and almost at 60,000 from the disk. No run of five minutes
did; `docs/performance.md` lists them all. At 75,000/s the first seven seconds after a restart decided the p99, so the
default warm-up became 20 s. The one run with it overloaded the servers throughout. Its machine had built and loaded about
1.6 times slower and waited ten times as long for its host, so it says little about the warm-up.

## The earlier benchmark

Until the marketplace replaced it, `bench.larger_than_memory` ran sysbench. These are its figures for 0.2.0.

`/usr/bin/python3 -m bench.larger_than_memory`, three runs on 8-core virtual machines: one pair with
one thread and a limit of 256 MiB per leaf, and 13.4 million sysbench rows (2.6 GiB). The script evicts
the row store from the operating system's cache every second. In the second and third run the host took
up to 1.4 cores from the machine; that was not recorded in the first.

| Measurement | First run | Second | Third |
|---|---|---|---|
| Peak resident memory of a leaf | 211 MiB | 211 MiB | 211 MiB |
| p99 of cached point reads, alone and beside uncached ones | 0.37, **0.99 ms** | 2.71, **4.18 ms** | 0.41, **1.73 ms** |
| Uniform updates/s at 64 connections, first and last 5 of 30 minutes | 16,200, 10,600 | 9,500, 11,900 | 6,700, 9,500 |
| The slowest second, and the worst p99 of a second; no update was refused | 4,200, 32 ms | 4,000, 73 ms | 2,500, 63 ms |
| Restart of all nodes after SIGKILL | 0.4 s | 0.4 s | 0.5 s |

No run stalled. The rate fell by a third in one run and rose in the other two, so these machines
cannot show a small decay. **Misses do delay cached reads**: those do not wait for the disk, but they
share the threads of the leaf and the aggregator with the uncached ones.

Extrapolated to 150 GB per leaf, which was not run:

| Quantity | Arithmetic | Result |
|---|---|---|
| Rows | 150 GB / 200 bytes | 750 million |
| Filters and block indexes, which should stay in the block cache (up to a third of the limit) | 750M x 10 bits + 150 GB / 4 KiB x about 30 bytes | 2 GB |
| Memory limit at the measured ratio | 150 GB / 10 | 15 GB, with a 5 GB block cache |
| Restart | At most 128 MiB of log per thread, plus opening 150 GB / 64 MiB files | 2,300 files: seconds |
| Compaction | Two more levels than here, at up to 10 rewrites each | Up to twice the disk writes per update |
