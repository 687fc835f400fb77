# The tail latency at 100,000 statements a second

## Problem

On the [LSM engine](storage-engine.md), a closed loop served 118,000 statements/s, yet an open loop at 100,000/s had a read p99 of 20 to 67 ms.
We suspected the solo leaf: flushes, compactions, log syncs and its witness's records.

## Measurement

All four guesses were wrong. We traced the scheduler, io_uring and the block layer with `perf record` for 12 s at 100,000/s. The set-up was that of
`bench.larger_than_memory`, with 3 aggregator threads and 4 leaf threads on 8 cores of an idle 32-core AMD EPYC virtual machine.

| | Share of a core | p99, ms | Maximum, ms |
|---|---|---|---|
| An aggregator thread's work without a sleep | 87% each | 10.5 | 130 |
| A leaf thread's work without a sleep | 50% each | 1.2 | 16 |
| A leaf thread's wait for a core | 2% | 0.1 | 7 |
| A write of the log | | 1.1 | 5 |
| A write of the witness | 9% | 1.3 | 2 |
| A request to the disk | | 0.4 | 1 |
| Scans; compactions; flushes | 25%; 8%; 1% | | |

So the aggregator's three threads were nearly saturated, and fully so at 130,000/s, where the leaf threads were 61% busy. The second cause was the
benchmark's short warm-up. Without the trace, 24 of 25 seconds had a read p99 of 3 to 6 ms, and the first one, at 52 ms, made that of the run 19 ms.

A leaf thread's profile is flat. The largest entries are `memcmp` with 5.4% and LZ4 with 4.4%. Sends take 9%, reads of files 7%, lookups in the tree
9%, and applying committed records 4%.

## Options

Both have 4 aggregator threads, and include later changes to scans and to [disk reads](../bugs/fixed/storage/slow-disk-blocks-leaf-threads.md). Each cell is one run of 7 s:
the read p99 in ms, and the CPU time of a statement in µs.

| Leaf threads | Cached, 135,000/s | Cached, 150,000/s | From the disk, 100,000/s |
|---|---|---|---|
| 3 (chosen) | 5.0; 47 | 114; 45 | 6.1; 59 |
| 4 | 5.4; 50 | 202; 49 | 8.5; 66 |

## What remains

We chose the rates of the five-minute runs by those short ones, and both failed: a read p99 of 307 ms at 135,000/s cached, and of 123 ms at 100,000/s from the disk.
Seven seconds say little at a utilization of 90%.

| CPU time of a statement in those runs, µs | Cached | From the disk |
|---|---|---|
| Aggregator threads | 27 | 30 |
| Leaf threads | 18 | 24 |
| Submission of disk reads | | 5.5 |
| Scans, compactions, log and witness | 3.3 | 4.4 |
| All; the target; the estimated floor | 49; 40; 28 | 64; 55; 32 |

- One leaf thread ran 91% of the time and the others 78%. That fits 12 of the 32 partitions against 10. We have not measured a multiple of 6 partitions.
- A statement takes 0.65 disk reads. In f09a982, an admission filter and a scan policy saved 10% of them, and a cache of exactly the hottest rows would by calculation
  leave 0.38. Neither is ported.
- A read still runs again after its block has arrived. To continue instead, it would need a snapshot of the transactions' state. That was not built.
- The last seconds of a partner's return exceed the limits, with a p99 of 200 to 330 ms. We have not traced them. Snapshots are paced, but the catch-up from the log and the moves of primaries fall into those seconds.
