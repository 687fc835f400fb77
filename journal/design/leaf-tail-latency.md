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

## Decision

The benchmark now gives the aggregator 4 threads and the leaf 3.
