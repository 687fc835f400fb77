# Where the time goes on one machine, during the work on release 0.5.0

This is the first breakdown from the [time by phase](time-by-phase.md), on commit c2d56066. It is not the table at full size.

## Method

Two aggregators and four leaves, each with one thread, share 6 cores, and the load generator has 2 more. No other process ran on those cores, but the machine's other 24 cores
were compiling and testing, and shared its disk and caches. The steal time was under 0.1%. The marketplace has 2.2 million rows, and there is no TLS.
Each table is **one run** of 20 s, printed by `python3 -m bench.time_by_phase --dir D --duration 20` beside `twinleaf-bench marketplace run --rate R`. `verify` found no violation.

A closed loop on 512 connections gave 59,000 statements/s. The runs offer 80% of that on 512 connections, and 12,000/s on 256.

## Beside the limit

Directly before the runs, a TCP round trip on loopback between two Python processes took 0.071 ms, and a durable write of 4 KiB 0.255 ms (medians; 1.6 ms at the 99th percentile).
A read's limit is its own execution plus one round trip. A write or commit adds one durable write, which both copies make at once, and a round trip to the replica.

| Typical statement, inside the aggregator | Limit, ms | At 12,000/s | At 47,000/s |
|---|---|---|---|
| Read | 0.09 | 0.14 (1.5 times) | 2.0 (22 times) |
| Write | 0.45 | 0.57 (1.3 times) | 5.1 (11 times) |
| Commit | 0.44 | 0.99 (2.3 times) | 7.1 (16 times) |

## At 47,000 statements/s

| Phase, ms | Read: typical | Read: slowest 1% | Write: typical | Write: slowest 1% | Commit: typical | Commit: slowest 1% |
|---|---|---|---|---|---|---|
| aggregator_queue | 0.866 | 3.591 | 1.331 | 2.158 | 0.921 | 1.811 |
| aggregator_execution | 0.010 | 0.018 | 0.016 | 0.012 | 0.013 | 0.011 |
| network | 0.408 | 0.913 | 0.618 | 0.745 | 0.411 | 0.530 |
| leaf_queue | 0.754 | 2.481 | 1.240 | 1.856 | 0.734 | 1.418 |
| leaf_execution | 0.005 | 0.029 | 0.017 | 0.023 | 0.020 | 0.020 |
| lock_wait | 0.000 | 0.140 | 0.000 | 0.001 | 0.000 | 0.000 |
| disk_read | 0.000 | 0.004 | 0.000 | 0.000 | 0.000 | 0.000 |
| log_sync | 0.000 | 0.000 | 1.157 | 11.6 | 2.500 | 17.0 |
| replication | 0.000 | 0.000 | 0.701 | 4.520 | 2.537 | 5.977 |
| **Total** | 2.043 | 7.177 | 5.079 | 20.9 | 7.136 | 26.8 |

| The fastest 90% | Read | Write | Commit |
|---|---|---|---|
| Statements/s, of all | 35321 | 10475 | 1132 |
| Mean, ms | 1.994 | 4.825 | 7.088 |
| Computing, % | 1 | 1 | 0 |
| Sending, % | 20 | 12 | 6 |
| On disk, % | 0 | 23 | 36 |
| Waiting in queues, % | 79 | 47 | 23 |
| Waiting for others, % | 0 | 18 | 35 |

| Across the nodes | Median | 90% | Last | The last one |
|---|---|---|---|---|
| **Statements of an aggregator**, each second | 23464 | 23491 | 23491 | aggregator-1 |
| Mean, ms | 3.071 | 3.082 | 3.082 | aggregator-0 |
| aggregator_queue | 1.031 | 1.039 | 1.039 | aggregator-0 |
| aggregator_execution | 0.011 | 0.011 | 0.011 | aggregator-0 |
| network | 0.449 | 0.451 | 0.451 | aggregator-0 |
| leaf_queue | 0.870 | 0.871 | 0.871 | aggregator-0 |
| leaf_execution | 0.009 | 0.009 | 0.009 | aggregator-1 |
| lock_wait | 0.002 | 0.003 | 0.003 | aggregator-1 |
| log_sync | 0.383 | 0.384 | 0.384 | aggregator-0 |
| replication | 0.316 | 0.317 | 0.317 | aggregator-1 |
| **Round trips to a leaf**, each second | 12769 | 14919 | 14919 | leaf-2 |
| Mean, ms | 2.526 | 2.575 | 2.575 | leaf-3 |
| aggregator_queue | 0.595 | 0.597 | 0.597 | leaf-3 |
| network | 0.416 | 0.422 | 0.422 | leaf-3 |
| leaf_queue | 0.802 | 0.834 | 0.834 | leaf-3 |
| leaf_execution | 0.009 | 0.009 | 0.009 | leaf-3 |
| lock_wait | 0.001 | 0.005 | 0.005 | leaf-2 |
| log_sync | 0.396 | 0.406 | 0.406 | leaf-2 |
| replication | 0.314 | 0.317 | 0.317 | leaf-2 |
| **SQL thread** running, % | 76 | 77 | 77 | aggregator-0 sql-0 |
| **SQL thread** waiting for a core, % | 4 | 4 | 4 | aggregator-1 sql-0 |
| **Leaf thread** running, % | 29 | 31 | 31 | leaf-2 shard-0 |
| **Leaf thread** waiting for a core, % | 7 | 8 | 8 | leaf-2 shard-0 |

Why the last ones were last:

- aggregator-0: 3.082 ms, with 0.008 ms more aggregator_queue than the median node, at 1.00 times its rate.
- leaf-3: 2.575 ms, with 0.032 ms more leaf_queue than the median node, at 0.94 times its rate.
- leaf-0: 2.549 ms, with 0.018 ms more leaf_queue than the median node, at 0.97 times its rate.

## At 12,000 statements/s

| Phase, ms | Read: typical | Read: slowest 1% | Write: typical | Write: slowest 1% | Commit: typical | Commit: slowest 1% |
|---|---|---|---|---|---|---|
| aggregator_queue | 0.058 | 0.141 | 0.065 | 0.099 | 0.056 | 0.094 |
| aggregator_execution | 0.010 | 0.018 | 0.017 | 0.015 | 0.016 | 0.017 |
| network | 0.037 | 0.214 | 0.066 | 0.069 | 0.047 | 0.072 |
| leaf_queue | 0.024 | 0.154 | 0.045 | 0.054 | 0.028 | 0.030 |
| leaf_execution | 0.011 | 0.039 | 0.032 | 0.042 | 0.023 | 0.024 |
| lock_wait | 0.000 | 0.002 | 0.000 | 0.000 | 0.000 | 0.000 |
| disk_read | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| log_sync | 0.000 | 0.004 | 0.236 | 5.204 | 0.492 | 6.700 |
| replication | 0.000 | 0.002 | 0.110 | 1.408 | 0.328 | 2.030 |
| **Total** | 0.139 | 0.574 | 0.570 | 6.890 | 0.990 | 8.967 |

## What it shows

- **At a fifth of the capacity, reads and writes are within twice their limits.** The slowest 1% of the writes wait for the disk, which other work shared.
- **At 80%, statements wait and hardly compute.** The two queues are 79% of a read. The leaves' threads run only 29% of the time, yet a read spends 0.75 ms in their queue, so that is
  probably their poll interval and not a backlog. The aggregators' threads, at 76%, limit this cluster. Batching on the leaves buys no capacity here, and is the first thing to examine.
- **No node is a long tail.** The leaves are within 2% of their median, although one has 17% more requests. The slowest 1% of the writes are set apart by `log_sync`, on every leaf.
- **The clients saw much more than the aggregators at 47,000/s:** 10 ms for a typical read and 157 ms at the 99th percentile, from the scheduled start. The phases begin at the aggregator's poll,
  so they lack the wait for a connection of the pool, the generator's own delay on its 2 cores, and the time in the client's socket. This run does not separate those three.
  At 12,000/s, the clients saw 0.32 and 1.3 ms.
- **`network` is overstated under load.** It is 0.41 ms on loopback at 47,000/s. A message also waits in its sender's buffer until the end of the loop's iteration, and the poll windows cover only a part of that.
