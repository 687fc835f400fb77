# Making RocksDB cheap enough

## Problem

A profile of the marketplace mix at the baseline showed RocksDB as the largest cost outside the
kernel: about 15% of all server CPU, most of it in skip-list searches. One put cost 9 to 11 µs on
the test machines, and each write pays it on two leaves.

## Options tried

The first three rows come from a loop over one store: 300,000 random puts of 80-byte rows with
20-byte keys, then random gets and backward scans of up to three rows. Thread CPU time in µs, three
runs each, alternating, on a busy machine.

| Change | Put | Get | Short scan | Kept |
|---|---|---|---|---|
| Skip-list memtable (default) | 5.4-7.6 | 3.9-5.7 | 12.6-17.9 | No |
| B+tree memtable | 1.9-2.3 | 1.1-1.7 | 3.4-4.3 | Yes |
| The same, after a flush, so that most rows are in SST files | | 2.8-3.5 | 8.1-9.5 | |
| The same with the row cache, cold | | 3.3-4.2 | 6.1-9.0 | |
| The same with the row cache, about 75% hits | | 2.1-2.6 | 3.2-4.0 | Yes |

**B+tree memtable.** Debian builds RocksDB with assertions, and with them each skip-list insert
verifies every level again. Apart from that, a skip list takes a cache miss per step. The tree keeps
24 key bytes in its nodes, so a search rarely touches an entry. A mutex was ruled out without a
measurement: scan threads run at a low priority, and one that is descheduled while it holds the lock
would stall the shard's loop. Readers validate a version counter instead. The cost is about 48
bytes per entry instead of 11.

**Row cache** (its intervals were later replaced by the [page cache](page-cache.md)). It caches single rows and short scanned intervals, and is written through. Wrong
guess: we expected it to show at once, but 7-second marketplace runs gave 76k statements/s without
it and 75k with it, because the cache starts cold and fresh data is still in the memtable. It pays
for rows in SST files, where nearly all of a large table is. A write-back cache was not built: every
snapshot, and so every dashboard, would have to flush it.

**Huge pages and static linking**, measured together with the insert hint below: 75k to 78k
statements/s on one 4-core test machine and 60k to 74k on another, one run each. The shared library
made a `__tls_get_addr` call for each performance counter (1.3% of CPU). Nodes with a memory limit
under 1 GiB turn huge pages off, so that 240 of them fit on one machine.

**Insert hints** (`memtable_insert_with_hint_prefix_extractor`) were a mistake. RocksDB 7.8 uses the
same hint for the skip list of range deletions, so the first `DROP TABLE` after a write aborted the
leaf. The row store's randomized test covers range deletions, but had not been run after that
change.

## Page faults on the loop

Open-loop runs showed write p99s of 40 to 80 ms, and we suspected flushes and checkpoints. A loop
over one store that logged every put above 2.5 ms with the thread's resource usage showed something
else: 27 such puts in 2 million took 7 to 12 ms, and each had one to four page faults and no
voluntary context switch. They came every 8,000 puts, that is every 2 MiB of a memtable. One fault
of a huge page takes that long on this virtual machine, presumably because the host must back it
first. No put waited for a lock of RocksDB.

Memtables now take their blocks from one region that is never returned, and a worker faults that
region and the page cache's in 4 MiB ahead of their use. With that, three runs of a million puts had
one put above 1 ms (1.2 ms). Nodes below 1 GiB use no huge pages and skip this. Other memory that
grows on a loop still takes such faults.

## Uncached reads

With data at ten times a limit of 128 MiB, 37% of all server CPU of uncached point reads went into
loading filter and index blocks again. RocksDB splits its cache into 64 shards, a file's filter is
one block of several hundred KiB, and a few of them overflow a shard. A shard now has at least
16 MiB, and filters and indexes may keep 90% of it. That share fell to under 4%. Partitioned filters
would solve it too, but add a cache lookup to every read; they were not built.

We expected this to bring the p99 of cached reads back. It helped little, and a control run shows
why: cached reads slow down about as much beside other *cached* reads. Two connections, one thread
per node, a shared machine, p99 in ms of two runs:

| Beside | p99 |
|---|---|
| Nothing | 0.28-0.56 |
| 16 connections of uncached reads, before (14,200-15,500/s) | 1.55, 1.70 |
| The same, after (16,400-18,000/s) | 1.23, 1.37; later 1.06, 1.12 |
| The same, with the workers as `SCHED_BATCH` (not kept) | 1.27, 1.44 |
| 16 connections of cached reads | 0.64, 1.27 |

A run of `bench.larger_than_memory` with 256 MiB on busy cores gave 0.45 ms alone and 1.58 ms beside
17,100 uncached reads/s, and a peak of 210 MiB resident after a minute of updates.

No cached read waits for the disk. It queues behind the other statements on the one thread of the
aggregator and of the leaf. Of the leaf thread's time for a miss, a quarter is the failed cache-only
attempt and a fifth is waking the worker.

`block_load_monitor` costs nothing that matters: its counters had 0.03% of the samples of a profile
in which the iterators that it watches had 7.8%.

## What is left

Compaction takes a core per leaf for some seconds after a bulk load. A RocksDB without assertions
would be faster throughout, but Debian ships none.
