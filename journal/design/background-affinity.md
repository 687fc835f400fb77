# The cores of scans and compactions

## Problem

On data larger than memory, an open loop at 90% of the closed loop's rate had a p99 of 110 to 310 ms, with more than one
of the eight server cores idle on average. Seven event loops are busy there, and a dashboard adds four scan threads.
[Earlier work](uncached-reads.md) had found that Linux wakes no thread on a core that a low-priority thread occupies, and had
limited each scan to a third of a core. Our explanation is that this is not enough: the scans still visit every core, so loops
keep landing on each other, and the slowest leaf thread soon holds all connections.

## Options

One aggregator with 3 threads and a solo leaf with 4 on 8 cores of a 32-core AMD EPYC virtual machine, Linux 6.18; 27.5 million
rows, 512 MiB, 512 connections. A script changed the threads' attributes on one running cluster, in random order, for runs of 3 s.
"Background" means scans and compactions.

| Variant | Read p99 at 107k/s offered, ms, four runs | Closed loop, two runs | Dashboard p99 at 107k/s, s |
|---|---|---|---|
| None | 112, 116, 157, 307 | 107k, 111k | 0.8-1.0 |
| Scheduler slices of 300 µs for the loops | 17, 41, 83, 278 | 114k, 116k | 0.7-1.0 |
| The same, and niceness 19 for the background | 61, 114, 116, 273 | 116k, 117k | 0.7-1.0 |
| Slices of 100 µs for the background | 16, 55, 57, 195 | 112k, 125k | 0.7-0.8 |
| `SCHED_IDLE` for the background | 5.5, 32, 66, 114 | 124k, 127k | 0.8-1.3 |
| **The background, and flushes, on one core** | **6.7, 7.0, 21, 42** | 110k, 116k | 1.1-1.2 |
| The same, and each loop pinned to a core | 4.1, 4.7, 7.1, 29 | 121k, 124k | 1.0-1.7 |
| Pinned loops with short slices, niceness 19 | 6.1, 6.5, 6.6, 27 | 125k, 132k | 1.0-1.1 |
| Pinned loops, short background slices, niceness 19 | 38, 62, 116, 367 | 117k, 132k | 1.1-1.9 |

In another series, at 90k/s on a slower machine, pinned loops alone did not help: 374 to 465 ms against 413 to 912.

## Decision

Pinned loops with a restricted background are best, but a node does not know which cores the other nodes of its machine have
taken, and two loops pinned to one core would be far worse than no pinning. `SCHED_IDLE` can starve a compaction, and a thread
cannot leave it without privileges. The restriction alone needs no agreement between processes and can be undone.

So a leaf reads its loops' running and run-queue times four times a second. If at least one loop for every four cores runs 30% of
the time, and those loops wait for a core 5% of the time, every low-priority thread is restricted to an eighth of the cores. That
ends 10 s after the last such wait, or with the load. Flushes have the normal priority and stay unrestricted.

As built, and together with [group commit](group-commit.md#the-port), the read p99 on 44 million rows at 90k/s was 5.7 to 6.5 ms, against
11 to 71 ms for release 0.3.0. In one closed loop just after the load, a dashboard took 8 s instead of 1.5.

## Costs

A dashboard on a saturated leaf takes 1.4 times as long in the open loop, and 2.2 to 2.7 times in the closed loop. Compactions
share the same cores. If they fall behind, the leaf slows its writes, and loops that are no longer busy lift the restriction.
That case and bulk loads were not timed by themselves.
