# The rate of restoring a copy

## Problem

A leaf regained its copies at 73 to 130 MB/s. For 150 GB that is 20 to 35 minutes with one copy.

## Measurements

`python3 -m bench.copy_rate --megabytes 400`: rows of 200 bytes, one shard per leaf, 32 partitions,
no other load on the pair. The time includes the leaf's launch. The cores were reserved, but the disk
and the memory were shared with other jobs.

| | Stale disk, MB/s | Empty disk, MB/s |
|---|---|---|
| Six snapshots at a time instead of two | 58, 61 | 71, 78 |
| A snapshot for a large backlog, two at a time | 145, 223 | 222, 257 |
| Both | 210, 284, 324 | 309, 354, 370 |

The first guess was that too few snapshots ran at once, and more of them changed nothing. The profile
showed why: no snapshot was sent. The primary still had its whole log, so even an empty leaf replayed
it, and that leaf's shard thread was busy for 4 s of 5.6 s with its log, the memtable and page faults.

A snapshot is read and written by workers, and skips the log, the memtable and compaction. So the
primary now switches to one when the estimated backlog is at least 4 MiB and half of the partition's
stored size. It does so once per session, so that writes during a snapshot cannot cause another.

## Costs

- A snapshot erases the stale copy of that partition first. If the primary is lost meanwhile, `FORCE`
  has nothing to promote. The time with one copy is a quarter, which matters more.
- Six snapshots can keep six workers of the survivor busy, and put 6 MiB ahead of other partitions'
  records on the link. Their effect on the p99 of a busy survivor was not measured.
- A backlog that is small for its partition is still applied at about 60 MB/s per shard.

## Marketplace rows, and a refill under load

One pair with two shards per leaf and scale 100 (509 MB of copied rows), with three aggregators and the
clients on one 8-core machine. Three refills of an empty leaf each, timed from its launch:

| | Time | Statements served, of those offered |
|---|---|---|
| No load | 1.6-1.8 s: 280-320 MB/s | |
| 80% of the survivor's closed-loop rate | 3.2-4.2 s | 60-64%, with a p99 of 2.5-2.8 s |
| The same, with snapshot rows on the low-priority workers | 4.5-4.6 s | 60-69% |

The refill ends, but the p99 limits do not hold. The guess that its workers displace statements was not
confirmed, so the commit "Read and write snapshot rows at a low priority" is reverted. That build also
had other changes and a lower closed-loop rate (87k against 116k/s), so the comparison is rough. The
second leaf has no cores of its own here; the test needs separate machines.

Pacing the sender does help, and limits the receiver too. The same set-up at 40,000 statements/s, three
runs of each in turn:

| One 256 KiB chunk per shard | Refill | Read p99 of the worst second |
|---|---|---|
| Unpaced | 4.8 s (3.4-5.1) | 1,410 ms (313-1,467) |
| Every 3 ms | 5.4 s (5.2-5.6) | 1,090 ms (1,027-1,112) |
| **Every 6 ms** | 6.7 s (6.6-6.7) | 278 ms (153-382) |

That is still far above 10 ms. A slower pace would lengthen the time with one copy further: by
calculation, 150 GB now take 29 minutes on two busy shards, and 7 on eight.

## 44 million rows

These are 2.1 GB of copied rows, on four shards per leaf. Single runs on virtual machines whose speed varied by a factor of
two; p99 is that of reads. Servers and clients shared 8 cores, with RocksDB, at 15,000 statements/s:

| Variant | Refill | p99 of the median second | Of the worst |
|---|---|---|---|
| No refill | | 5 ms | 11 ms |
| Six snapshots per shard, at 43 MB/s together | 13.5 s | 4,000 ms | 4,800 ms |
| The same, with log bursts of 64 KiB instead of 2 MiB | 11.9 s | 3,700 ms | 4,000 ms |
| One snapshot, at 22 MB/s | 23.5 s | 20 ms | 105 ms |
| The same, with bursts of 64 KiB | 19.2 s | 13 ms | 153 ms |

**The worst seconds came every 3 s.** The guess was that dashboards and workers together saturate the cores, but they
remained with workers under `SCHED_IDLE`. Stack samples showed the refilled leaf's loops installing a dashboard's cache fills for
30 to 60 ms at a time: its cache had room, so it took 2 MiB in one iteration. It now takes 64 KiB. The samples also showed loops
inside `pthread_cond_signal`, waiting for a worker with a low priority, so the pools use a semaphore. With both changes and the
pacing below, the worst second on the new storage engine fell from 88 to 15 ms.

**On separate machines the link is the limit.** At 30,000 statements/s, with a p99 of 28 to 38 ms without any fault:

| Variant | Refill | p99 of the median second |
|---|---|---|
| RocksDB, one snapshot per shard, chunks of 128 KiB | 35.0 s | 33 ms |
| With LZ4, which leaves 45% of the bytes | 24.1 s | 29 ms |
| The new engine, a scan that bypasses the row cache, and no dashboards | 15.7 s | 50 ms |
| The same with two snapshots, and chunks of 256 KiB | 23.7 s | 301 ms |

So more data in flight only builds a queue, and no fixed rate suits both a fast and a slow link. The pacer therefore follows
each chunk's round trip, as LEDBAT does.

| Not chosen | Why |
|---|---|
| `SCHED_IDLE` for the workers | No clear gain over a niceness of 10, and no guaranteed share |
| A pause as long as the chunk's read | It sees neither the link nor the receiver |
| Sending table files | Their checksums cover the file's number, and the upper levels would still be sent as rows. Not built |

On 8 idle server cores of an AMD EPYC, `bench.larger_than_memory --refill-rates` then gave, with a minimum rate of 22 MB/s:

| Statements/s | Refill | p99 of the median second, reads / writes | Worst second, reads |
|---|---|---|---|
| 50,000, no fault, three runs | | 4.7-5.1 / 11.0-11.4 ms | 10-20 ms |
| 50,000, three runs | 6.4-8.0 s: 260-330 MB/s | 7.6-9.6 / 12.7-14.8 ms | 9-13 ms |
| 80,000, one run | 11.7 s | 44 / 48 ms | 119 ms |

**That minimum was too low.** On a saturated machine, one shard with 1.3 GB of files took over 90 s, and failed the fault checker.
The second copy has priority over latency, so the minimum is 65 MB/s, and at that rate the workers have their normal priority.
Beside eight busy loops on 8 cores, the last of that shard's 32 snapshots then began after 58 s instead of 90 s, in one run each.
The other figures of this page were not measured again.

## 440 million rows

One run on three machines of 8 cores, with a round trip of 3 ms and a limit of 4 GiB. A leaf had 21.7 GB of rows in 11 GB of
files, and used at most 2.8 GiB. The load took 640 s, and the verification found no violation.

| Phase | Statements/s | Duration | p99 of the median second, reads / writes | Worst second, reads |
|---|---|---|---|---|
| Healthy | 30,000 | | 30 / 37 ms | 33 ms |
| Refill | 30,000 | 190 s: 114 MB/s | 22 / 37 ms | 567 ms, unexplained |
| Failback | 30,000 | 8 s more | 18 / 27 ms | 32 ms |
| Backup | 20,000 | 108 s | 43 / 52 ms, against 16 / 26 before | 163 ms |
| Index on 120 million rows | 20,000 for its first 390 s | 925 s | 14 / 29 ms, against 11 / 20 before | 60 ms |

The index build is bound by round trips. Its eight cursors idle half of the time, and kept only about two of a leaf's four shards busy.
