# The rate of restoring a copy

This entry is about copies of rows. Leaves with the LSM engine now [copy stored segments](segment-copies.md).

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
