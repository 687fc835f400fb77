# Copying stored segments

## Problem

An empty leaf got its 10.6 GB at 72 MB/s, 4% of what its disk writes, which extrapolates to 35 minutes with one copy for 150 GB. The source decompressed and
merged every row, and the receiver compressed them again and rebuilt the filters. The chunks shared the leaf threads' loops and links, so they had to be
[paced](copy-rate.md), and an overloaded leaf copied slowest. All partitions advanced together, so none was safe until 73% of the time had passed.

The limit is the disk: it writes 1.8 GB/s and reads 3.4 GB/s, and here both leaves share it.

## Options

| Question | Options | Choice |
|---|---|---|
| The unit | Whole table files, or segments | Segments. A table has several partitions and dropped ranges, and a segment has one partition |
| Segments that a slice cuts | Send them with their slices, or re-encode their live entries | Re-encode. The copy then has no dropped data, the protocol has no slices, and the same path carries the memtables |
| The memtables | Flush first, or send entries | Entries. A flush for each of 32 partitions would fill level 0 |
| Levels | Merge into one run, or keep each run's level | Keep them, since a merge is the cost to avoid. So a staged copy has several runs, in an optional section of the manifest |
| Level 0 of the receiver | A new run for each copied one, or shared runs | Shared, because partitions are disjoint. Eight partitions with five runs each would otherwise stall writes |
| The path | The leaf threads' link, or a thread and a link of their own | Their own. The session still carries the position and the transaction state, so the pair protocol and its models are unchanged |
| Flow control | The source pushes with credits, or the receiver pulls | It pulls, so that one window bounds its memory however many sources it has |
| The rate | A pacer, or one pipeline for each receiver | One pipeline. It takes about half a core on the source and 0.7 on the receiver, and needs no signal of load |
| Damage | Only the receiver verifies, or both | Both. The source then knows that its own disk is at fault. It copies rows next, because the damage may be in a filter, which a scan never reads |

The order of partitions first followed a count of lease checks. It now follows the request rate that `SHOW PARTITIONS` reports.

## Measurements

One aggregator, one pair with four threads and 512 MiB on each leaf, and the load generator share 8 cores and one disk of a busy 32-core virtual machine. A leaf has
2.1 GB of files: 88 million marketplace rows in 32 partitions. Its files are evicted from the page cache twice a second. The load is 12,000 statements/s on
256 connections. Times include the launch of the empty leaf, about 0.3 s. CPU steal was at most 0.1%.

| | MB/s of files | The first partition has two copies after | All have | Median p99 read / write, ms | Seconds over a limit |
|---|---|---|---|---|---|
| Rows (release 0.4.1), idle | 138, 106 | 11.5, 14.2 s | 15, 20 s | | |
| Segments, idle | 595, 613 | 0.3 s | 3.5, 3.4 s | | |
| Rows, under load | 43, 39, 40 | 36 to 39 s | 48, 54, 52 s | 7.4-10.2 / 11.9-15.7 | 6 of 49, 28 of 54, 15 of 52 |
| Segments, under load | 534, 508, 434 | 0.3 to 0.4 s | 3.9, 4.1, 4.8 s | 5.1-11.5 / 11.4-19.2 | 0 of 4, 1 of 5, 3 of 5 |
| The solo leaf without a copy, one run | | | | 4.0 / 6.7 | 0 of 9 |

The runs of rows came before and after those of segments, but did not alternate with them one by one.

The builds also differ in their [batching delays](../../docs/internals/scheduling.md), so the p99 columns do not compare the two paths. With release 0.4.1's delays, the new
path copied 460 and 450 MB/s, at a p99 of 11 to 12 ms for reads and 21 to 22 ms for writes, and the solo leaf alone had 13 and 18 ms. Runs with 1 to 2% of steal, or on cores that
builds also used, had 254 to 316 MB/s and missed the limits throughout.

With one core for each leaf and 1 GB, a single run copied 395 MB/s idle, 290 at 70% of the solo leaf's capacity, and 259 at 160%. Release 0.4.1 had 7 to 26 MB/s for each thread at 130%.

Where an idle copy of 3.4 s spends its time:

| Thread | CPU seconds | Work |
|---|---|---|
| Source, worker | 1.0 | Direct reads, verification, the memtables |
| Source, `copy` | 0.8 | The frame's checksum and the socket |
| Receiver, `copy` | 0.8 | The same |
| Receiver, worker | 1.8 | Verification, and writes through the page cache |
| Leaf threads, both | 0.1 | The session |
| Receiver, compactions | 2.1 | Paced merges of the upper levels |

The receiver's worker is the slowest stage. Beside its CPU time it waits for the syncs of about five tables for each partition of 65 MB. Two pipelines for each receiver
should be faster, but were not tried, because the p99 of writes already doubles during a copy on this shared disk.

## What went wrong

- The first version charged each chunk to the memory budget and released it when stored. The node purges its allocator whenever an eighth of the budget has been released, so
  that happened about 30 times a second by calculation, and page faults led the profile. With a steady charge, the CPU time of an idle copy fell from 2.6 s to 1.8-2.2 s on the source,
  and from 3.3 s to 2.6-3.3 s on the receiver.
- A new leaf gets the map one sync before it activates the map's cluster version. It sometimes answered a probe in between, and then got rows. It now waits.
- The row that starts each snapshot sorts before the segments, but is added after them. Only the test with real processes found that, because the simulator has its own row store.
- Several simulated tests depended on the order of events under their seed, which the new thread changed.

## A slower receiver

On a slow disk, a whole table of 64 MiB could wait in the queue ahead of the log's writes. So every writer of a table now waits until at most 2 MiB of it are unwritten. That came after
the runs above. With it, copies under load had 393, 379 and 497 MB/s and missed the limits in 11 of 17 seconds, and an idle one had 264 MB/s, but test suites used the same disk then.
So its cost is unknown, and its gain on a slow disk was not measured.

## Not done

No copy of more than 2.1 GB was measured, none between machines, and none with TLS. An interrupted partition starts again from its beginning.

## CHECK REPLICAS

It ran two partitions on each leaf thread at full speed. On 240 nodes with one disk, its uncached reads [stalled the syncs](../bugs/open/fault-scenarios-on-240-nodes.md).
A fixed rate would be too slow for 150 GB or too fast for a shared disk, and a pause in proportion to the latency of reads would punish a network disk that is merely slow. So the share of
time starts low, and follows the latency of the log's syncs. On the pair above, in single runs:

| | Idle | Under load | p99 read / write under load, and without the check, ms |
|---|---|---|---|
| Unpaced | 4.2 s | 5.9 s | 11.0 / 17.7, and 7.7 / 14.0 |
| At most an eighth of the time | | 48 s | 7.6 / 14.3, and 7.9 / 14.3 |
| At most a quarter (chosen), with the shorter batching delays | 6.3 s | 20 s | 4.1 / 6.8, and 3.6 / 5.6 |

The run on 240 nodes was not repeated.
