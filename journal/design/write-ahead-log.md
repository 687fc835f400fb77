# The write-ahead log and catch-up

## Problem

A durable 4 KiB append costs 165 µs of CPU on a growing file and 64 µs with direct I/O over blocks
that were written before. A replicated write needs two, and the budget for all of it is 80 µs. Yet
200 leaves must start on one machine in seconds, so nothing large can be prepared at the start.

## Decisions

**One frame per sync, padded to whole blocks.** Rewriting a partly filled last block would save disk
bandwidth, but a torn write could then destroy acknowledged records.

**One write in flight.** Only the last frame can then be torn, so any invalid frame before a valid one
is damage. After a restart the log continues in a new segment, to keep that true.

**Frames carry a tag derived from a salt, the segment and the offset.** A recycled segment needs only
a rename, and row data cannot imitate a frame.

**Segments grow from 1 MiB, and a write never waits for one.** If the next segment is not ready, the
current file grows. Zeroing was suspected of causing latency spikes. It does not: of 30,000 syncs
under load, the 230 that overlapped a segment's preparation had 2% of the time spent in syncs over
5 ms, and no sync had to grow a file.

**A checkpoint rewrites the uncommitted tails.** Otherwise one partition that cannot commit would keep
the segments of all others forever.

**Records go to the replica when their local write starts**, not when they are appended. Those that
arrive during a write then share a message. In two alternating runs on a busy machine, with 8 clients,
the leaves' CPU per statement fell from 89 and 111 µs to 66 and 69 µs; with 64 clients from 43 and 66
to 33 and 49 µs; at a fixed 12,000 statements/s it did not change. The machine was too noisy for more
than the direction to count.

## Delaying syncs did not pay

The expectation was that syncs dominate a lightly loaded leaf, so that a minimum interval between
them would save most of its CPU. Each variant starts a write no sooner than the interval after the
last one, unless the given number of records waits. Marketplace workload at scale 5; one aggregator
and one pair with 2 shards each, on 8 cores of an idle machine; ranges of three alternating 2 s runs.

| Load | Measure | No delay | 0.5 ms, 16 | 1 ms, 16 | 2 ms, 64 |
|---|---|---|---|---|---|
| 24,000/s, open loop | Leaf µs per statement | 73-76 | 74-82 | 68-73 | 68-71 |
| 120,000/s, open loop | Leaf µs per statement | 28 | 25-29 | 26-27 | 26-27 |
| 1,024 clients | Thousand statements/s | 159-173 | 142-191 | 175-184 | 155-188 |
| 64 clients | Thousand statements/s | 118-124 | 115-131 | 116-124 | 93-98 |
| 8 clients | Thousand statements/s | 22-23 | 19-21 | 16-18 | 12-13 |
| Checkouts of one item | Thousand statements/s | 3.3-3.7 | 2.9-3.0 | 2.4-3.0 | 2.0 |
| Updates of one row | Thousand statements/s | 41-49 | 39-43 | 41-46 | 30-33 |

The leaves save 7% at most, and saturation gains about 9% at 1 ms, while clients that wait for each
commit, or for a lock that is held across one, lose 20% to 43%. A leaf cannot tell these two kinds of
load apart: 8 waiting clients and an open loop of 24,000/s have the same rate of records. So the log
writes at once. The commit "Delay log writes to collect larger batches" has the code. These figures
leave out kernel threads, and the delay was not tried with 200 leaves, where it may gain more.

A profile of one leaf under `oltp_update_non_index` with 64 clients agrees: submitting the log's
writes takes 11% of its CPU, applying records to the row store 21%, and all sends 13%.

## Lazy records and the size of the log

A commit decision's record waited 5 ms for another sync on the primary. But a leaf of the full topology on
one machine appends a record about every 8 ms, and the replica synced and acknowledged each at once. So
such a record often cost two syncs and two messages of its own. It now waits 50 ms on each copy, and its
acknowledgement leaves with the next message. Whatever does wait for a lazy record appends an empty
immediate one. The gain was not measured by itself.

The checkpoint interval was 128 MiB whatever the memory limit, so 200 busy leaves filled a 32 GB disk. It is
now at most an eighth of the shard's memory: 32 MiB, with 4 MiB segments, for a leaf with 256 MiB.

## Catch-up

Keeping recent records only in memory would have been simpler, but covers seconds at full load. So
the log is retained on disk. Partitions are interleaved in it; reading it once per partition would
multiply the I/O by 16, so each stream keeps an offset and the reader always serves the earliest.

On a machine with a load average of 48 on 32 cores, with 2 shards a leaf and no client load, and
including the leaf's start:

| Source | Data | Rate |
|---|---|---|
| Snapshot | 3 million sysbench rows, 585 MB | 161, 166 and 182 MB/s |
| Log | 1 million rows, 195 MB | 77 MB/s, one run |

The log is slower because the replica inserts its rows one by one, while a snapshot becomes sorted
files. A first version chose a snapshot needlessly in two cases: when the sparse index pointed into a
released segment, and when a checkpoint ran just as the replica died. The reader now starts at the
oldest segment, and a checkpoint keeps one more.

Two of about 2,200 later seeds never regained their second copy. The reader waited for an
acknowledgement after each segment, so on a slow link it fell behind the writes, lost its segment to the
retention limit, and started another snapshot, forever. It now sends bursts of up to 4 MiB across
segments, and a copy that is catching up has a limit eight times as high. A later run of the same
measurement gave 462 to 471 MB/s for the snapshot and 84 MB/s for the log. The snapshot used the same
CPU time in both, so its difference is the machine's load.
