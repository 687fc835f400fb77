# The aggregator's cost for each statement

## Problem

The main benchmark held 90,000 statements/s on 8 cores, against a target of 150,000. We expected the aggregator's user code to be the
next limit, and estimated that point statements without fibers would save 8 to 10 µs.

## The profile

Commit 3fcda1f0 with the LSM engine, on 8 cores of an idle 32-core AMD EPYC virtual machine. The marketplace ran on 22 million rows with
256 MiB and one leaf down, in a closed loop of 512 connections: 123k/s at 47 µs. Each column is one `perf record -g` of the aggregator.

| Share of the aggregator's samples, % | Marketplace | `oltp_point_select` | `oltp_read_only` |
|---|---|---|---|
| `send`: TCP, which on loopback includes the client's receiving side | 36 | 37 | 30 |
| `send`: waking the client's core (`sock_def_readable`) | 22 | 37 | 24 |
| `recv` | 7 | 7 | 6 |
| Everything that runs on a fiber: protocol, plan cache, operators, transactions | 24 | 12 | 29 |
| Switching fibers (`jump_fcontext`) | 1.7 | 0.7 | Under 3 |
| The aggregator's total, µs | 25 | About 29 | About 40 |

So the estimate was wrong. All of the aggregator's user code takes 7.5 µs of a marketplace statement, and the fiber switch 0.4. No other
user function has over 1.1%. A second execution path without fibers could save about 1 µs, and was not built.

The one `send` and `recv` of each statement take 16 µs, where the estimated floor of 28 µs had assumed about 9. With the floors of SQL and
transactions (4 µs), the row store (6) and the log (3), and 4 for dashboards, this machine's floor is about 33 µs. Peers pay for the
same send, which is why ratios against them are lower here than on a machine with cheap wake-ups.

**The limit was the number of threads.** The 3 SQL threads were busy all the time, which caps them at 120k/s, while the 4 leaf threads were
under half busy. The benchmark now gives 4 threads to the aggregator and 3 to a leaf.

## Profile-guided optimization

GCC 12 with `-O2 -flto -fprofile-use -fprofile-partial-training`; the last flag keeps code that the training does not reach from being
optimized for size. Medians and ranges of the CPU time in three alternating runs of 2 or 3 s, on data in memory:

| Workload, connections | Plain, µs | Optimized | Gain |
|---|---|---|---|
| Marketplace, closed loop, 512 | 40.2 (39.4-40.9) | 38.5 (37.6-40.8) | 4% |
| Marketplace, 100k/s, 512 | 42.5 (41.5-44.0) | 41.2 (40.5-41.8) | 3% |
| `oltp_point_select`, 256 | 37.9 (36.3-40.0) | 35.7 (34.2-36.4) | 6% |
| `oltp_read_only`, 256 | 71.5 (69.2-93.6) | 72.8 (65.5-83.8) | None |
| `oltp_read_write`, 128 | 96.0 (95.8-100.3) | 90.3 (89.3-93.4) | 6% |
| `oltp_write_only`, 64 | 90.9 (82.2-97.9) | 83.9 (82.6-86.2) | 8% |

That experiment also trained on sysbench. `scripts/build-optimized` trains on the marketplace alone, so that packaging needs no further
tools. Link-time optimization by itself and `-O3` were not measured. A stored profile would spare one build, but would go stale with each edit.
The tests keep the plain build, because the optimized one takes 420 s instead of 190.

## Batching in closed loops

The [allowed delay](group-commit.md) is a share of the time between two commands of a connection. In a closed loop that time is mostly the
wait for the reply, so a delay lengthens it and allows more delay. We switched the weight of that wait on a running healthy pair, with 4
aggregator threads and 2 for each leaf. Statements/s and µs in three runs of 1 or 2 s:

| Workload, connections | Full weight | Half | None |
|---|---|---|---|
| Hot row, 256 | 83k (78-88k), 33 | 83k (80-83k), 33 | 96k (90-96k), 35 |
| Hot item, 256 | 105k (103-111k), 58 | 105k (105-117k), 59 | 112k (111-146k), 67 |
| `oltp_update_non_index`, 256 | 77k (69-92k), 75 | 80k (71-86k), 76 | 95k (85-96k), 73 |
| `oltp_point_select`, 256 | 125k (123-137k), 39 | 128k (122-144k), 39 | 135k (126-148k), 43 |
| `oltp_read_write`, 256 | 71k (35-73k), 100 | 70k (58-73k), 108 | 74k (66-78k), 106 |
| Marketplace, 512 | 156k (155-157k), 40 | 178k (167-209k), 40 | 171k (164-226k), 43 |

## Ranges

A range of 100 ids reads three rows from each of 32 partitions. In `oltp_read_only`, a leaf spends 63% of its time in those scans, 35% in
finding and copying their cached pages. Stored keys begin with the partition, so one seek for each leaf thread needs another key order, and
then copying or dropping a partition would scan all of the thread's data. That was not built.
