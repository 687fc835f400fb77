# Where the time goes at full size, in release 0.4.1

This is the starting point of the speed work of release 0.5.0, measured on commit 9cac3534.

## Method

`bench.separate_machines` on 80 virtual machines: 40 with 8 cores for an aggregator (3 threads) and its clients, and 40 with 6 cores for five leaves (1 thread each).
3,200 partitions, 22 million rows (all cached), TLS on both hops, one dashboard a second. Each row is **one run** of 20 s, unless it says otherwise.
A sampler on each machine read the kernel's counters for threads and disks, and the nodes' metrics.
Traffic between machines passes a user-space tunnel. **The hosts were busy:** they took 10 to 17% of the median machine's time, and up to 67% of the worst one's.

## The main job beside its limit

Latencies are p50 / p99 in ms of the median machine, from the scheduled start. The round trip is a bare UDP probe during the run.

| Offered | Connections | Served | CPU µs: aggregator + leaf | Read | Write | Checkout | Round trip |
|---|---|---|---|---|---|---|---|
| 200k/s | 25,000 | 199k | 125 + 138 | 3.1 / 32 | 7.0 / 67 | 41 / 211 | 2.7 / 29 |
| 400k/s, 100 s with faults | 25,000 | 398k | 91 + 92 | 5.2 / 60 | 12 / 105 | 60 / 397 | 3.4 / 42 |
| 600k/s | 25,000 | 578k | 78 + 70 | 15 / 567 | 32 / 567 | 173 / 2,313 | 8 / 79 |
| 900k/s | 25,000 | **805k** | 67 + 56 | The queue grows | | | 11 / 61 |
| 1,200k/s | 25,000 | 778k | 68 + 60 | The queue grows | | | 10 / 87 |
| 1,200k/s | 100,000 | **1,101k** | 65 + 54 | The queue grows | | | 17 / 151 |

| At 900k/s offered | Measured | Limit | How the limit was counted |
|---|---|---|---|
| Statements/s | 805k | 1,590k | 25,000 connections, each statement taking 1.14 mean round trips of 13.8 ms |
| CPU for each statement | 123 µs | 47 µs | The sum of the least costs of the messages, wake-ups and syncs of the mix, with 4 µs for SQL and transactions, 6 for the row store and 3 for the log; without TLS. At a tenth of the size and 120k/s, it is 92 µs |
| Mean read inside the aggregator | 20.2 ms | 13.8 ms | One round trip. At a tenth of the size: 9.7 against 4.3 ms |
| Serial round trips to leaves for a checkout | 8 | 5; 1 as one request | Read from the code. Three of the 8 only validate locks |
| Packets between machines for each statement | 2.8 | 2.3 without batching | A request and a reply for each round trip |

**These machines cannot meet the p99 limits of 10 and 20 ms,** because their bare round trip exceeds them. So judge a run by its ratios to the limits above.

## Up to the 90%, at 900k/s offered

Cells are the median machine or node, the one at 90%, and the last.

| | Median | 90% | Last |
|---|---|---|---|
| Mean read inside the aggregator, ms | 20 | 31 | 46 |
| Mean write inside the aggregator, ms | 41 | 56 | 76 |
| Mean bare round trip, ms | 14 | 27 | 40 |
| Mean request inside a leaf, ms | 4.6 | 11 | 104 |
| Log sync, ms | 2.5 | 7.3 | 13 |
| Requests/s of a leaf | 4,154 | 5,143 | **13,745** |
| SQL thread: running; waiting for a core, % | 44; 10 | 50; 14 | 59; 14 |
| Leaf thread: running; waiting for a core, % | 20; 14 | 23; 23 | 58; 32 |
| Disk of five leaves, busy % | 28 | 36 | 42 |
| Time taken by the host, aggregators' machines, % | 10 | 44 | 58 |

| Share of CPU samples, % (one node each) | Kernel (sends) | Twinleaf | OpenSSL | libc |
|---|---|---|---|---|
| Aggregator | 42 (26) | 35 | **18** | 4 |
| Leaf | 42 (10) | 38 | **12** | 6 |

**The machines mostly wait:** for the network, for the poll intervals and group commit window, and for a checkout's serial round trips.
The product reports no time by phase, so those three could not be separated further.

## Why the last ones were last

- **Slower machines.** The four slowest aggregators lost 44 to 58% of their time to the host.
- **More work.** One leaf got 3.3 times the median's requests, at nine times its latency. Nothing moves load away from it.
  6,908 statements were refused because too many transactions waited for one row.
- **Failovers without a fault.** With 100,000 connections, four leaves of one machine were declared failed. The busiest then handled 48,493 requests/s against a median of 5,667,
  and 248,000 statements were refused. A similar collapse occurs on one machine, after a stall of 4 s at 80% utilization.

## Faults at 400k/s

| Fault | Result |
|---|---|
| A busy leaf stalls for 4 s | Its partitions serve after 0.8 s |
| The busiest leaf is killed | 0.2 s |
| A leaf is killed, and the master 0.2 s later | A new master after 0.2 s; the errors end within about a second |
| One leaf of **every** pair is killed, and restarted after 30 s | Errors for 4 s, and 89k/s in the worst second. Refusals took up to 4.4 s at p99, queueing included. Witnesses logged eight damaged or missing record files, which is a race between a read and a compaction |
| None | Leaves were declared failed 15 times in 6 minutes without an injected fault, probably after stalls of their hosts |

`verify` then found no violation in 10.1 million orders, with the ledgers of 6 of the 40 client machines.
Loading through one aggregator with multi-row `INSERT` gave 234k rows/s, against 620k with 20 leaves.

## 1,000 leaves

The same machines, with 25 leaves on each, 40 aggregators and 16,000 partitions. **The cluster started, and then never became stable.**
- In three minutes with one injected kill, the master declared leaves failed 308 times, and dropped replicas 854 times.
- Its control thread ran 98% of the time. `std::_Rb_tree_increment`, the failure detector and the size computation of the map lead its profile.
- The leaves' `control` and `job` threads together used 57 cores, and their `shard` threads 35. Two leaves ran out of their 20,000 descriptors.
- One leaf that had never restarted stopped 8 partitions because its partner had "records that this primary lacks". That was a false alarm after a cancelled takeover.
- 72% of a load of 2.2 million rows was done within a minute, so the following run (123k of 200k/s) read absent rows and checked nothing. `ALTER TABLE` on an empty table did not return in 45 s.

The leaves' machines were 62% busy and their threads waited for cores, so the run does not show that 1,000 dedicated machines would fail. It shows that trouble adds load.

On one machine with 32 cores and no TLS, the idle cluster is stable, at 0.9 to 1.0% of a core for each leaf. At 20,000 statements/s on
25,000 connections, one run had a read p99 of 4.4 s without errors. The other had 320 failure events, and ended without a master.

## One pair on an idle machine

`bench.larger_than_memory` with 44 million rows, 512 MiB, 8 server cores and one leaf down. Three alternating runs of 40 s, without `verify`.

| | 0.4.0 | 0.4.1 |
|---|---|---|
| Closed loop, cached files | 139, 144, 144k/s; 47-50 µs | 137, 140, 140k/s; 49-50 µs |
| 100k/s, cached files: p99 of reads / writes, ms | 3.4-3.5 / 8.3-8.5 | 3.6-4.6 / 8.7-9.0 |
| 60k/s, from the disk | 5.7-6.5 / 10.4-11.2; 69-75 µs | 5.8-6.2 / 10.6-11.0; 69-74 µs |

## Beside the peers

`bench.comparison --duration 3` with its default threads, on 8 server cores of an idle machine, with all rows in memory. Medians of three alternating closed loops, at each system's better of two connection counts
(64 or 256 for Twinleaf, 24 or 64 for the peers; for the marketplace, 512 against 64 or 128).

| Statements/s | Twinleaf | PostgreSQL 15 pair | MariaDB 10.11 pair | Ratio to the best |
|---|---|---|---|---|
| Marketplace; a checkout's median | 140k (137-162k); 26 ms | 74k (72-78k); 5.5 ms | 56k (54-60k); 6.9 ms | 1.9 |
| `oltp_point_select` | 192k (167-195k) | 134k (130-151k) | 153k (153-156k) | 1.2 |
| `oltp_read_only` | 67k (64-69k) | 106k (101-117k) | 111k (106-113k) | 0.6 |
| `oltp_read_write` | 54k (52-57k) | 65k (62-66k) | 62k (55-64k) | 0.8 |
| `oltp_write_only` | 47k (44-48k) | 50k (35-58k) | 38k (38-40k) | 0.9 |

## What follows from it

The machines mostly wait, so the work goes first to how they coordinate: bounded queues, delays that follow utilization, and fewer round trips for a
checkout. The tail comes from one leaf with 3.3 times the median's load, which needs placement by load. The CPU time of TLS and the kernel comes after those.
