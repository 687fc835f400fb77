# Delays only near saturation

## Problem

The [poll interval](poll-interval.md) and the [group commit window](group-commit.md) followed the request rate and the number of connections. At 12,000 statements/s on 256 connections,
threads that were a third busy made a checkout take 30 ms instead of 2.5. A queue for one row served 43 checkouts/s instead of 185, because each holder paid all those delays.
Without any delay, though, a saturated cluster loses throughput.

## The signal

All runs: an AMD EPYC virtual machine whose other cores were compiling, data on a disk, variants in turn, steal below 0.06 cores.

The used part of the allowance has eight levels, and an integral controller keeps the utilization between 70 and 80%. A threshold alone would oscillate, since
the delay halves the utilization that has caused it. The signal needed three parts, which we found one after the other.

| Signal | Result |
|---|---|
| The thread's running and run-queue time | With 7 busy threads on 6 cores, leaf threads stayed at 55-60% and never batched, at 25 µs for each statement against 21. A thread that is woken at once shows no run-queue time, although it takes the core from another |
| And the utilization of the process's cores | Covers that. Low-priority time does not count, or reports that fill the idle cores would delay everyone |
| **And the saturation of the senders** | When the aggregator is the bottleneck, an idle leaf's single replies cost the aggregator its capacity |

A closed loop on 512 connections, one aggregator with 3 threads and one pair with 2 each on 5 cores, three runs of 3 s. The host became faster during the third round.

| Variant | Statements/s |
|---|---|
| Release 0.4.1 | 132k, 131k, 132k |
| No delays | 106k, 119k, 130k |
| Without the senders' saturation | 109k, 119k, 172k |
| **As built** | 131k, 126k, 144k |

One pair with one thread for each node, 12,000 statements/s on 256 connections, three runs of 3 s; p50 / p99 in ms:

| Variant | Reads | Writes | Checkouts | CPU, µs |
|---|---|---|---|---|
| Release 0.4.1 | 3.0-3.2 / 4.8-9.6 | 7.1-7.4 / 13-19 | 30.2-30.9 / 41-51 | 50-56 |
| **As built** | 0.3 / 0.6-0.7 | 0.7-0.8 / 6.0-7.6 | 2.5-2.8 / 11-16 | 114-119 |

So a cluster with idle cores now uses twice the CPU time for the same load. Its utilization no longer grows in proportion to the load: it reaches 70 to 80% at about a third of the capacity, and then stays there.

## Lock holders

| Option | Verdict |
|---|---|
| Separate sockets for urgent messages | A lock holder's client has only its one connection, so the aggregator would still wait. Not built |
| Every thread that hears of a lock wait passes that on to all its peers | One hot row would end the batching of the whole cluster. Not built |
| **Suspend the delays of the threads on the holder's path for 20 ms** | Chosen. The leaf tells the holder's coordinator, which tells the other participants, which tell their replicas. A replica passes nothing on, so it ends |

Checkouts of one item under `FOR UPDATE`, with 1 ms in the client before each statement, beside 30,000 reads/s on 1,250 connections. Alone, they reach 182 to 194 a second.

| Variant | Checkouts/s |
|---|---|
| Release 0.4.1 | 34-45 |
| By utilization, without the suspension (one run; the aggregators are 61% busy) | 163 |
| **As built** (one run) | 181 |
| The whole delay forced on, without the suspension | 45, 45, 45 |
| The whole delay forced on, with it | 159, 173, 178 |

In about 100 samples of the marketplace at up to 76,000 statements/s, no thread was suspended.

## The whole release, on a quiet machine

Release 0.4.1 against commit 485c1347, which also has admission, time by phase, [promised locks](lock-promises.md) and ordered ids. An otherwise idle AMD EPYC virtual machine with 32 cores: the servers
on 8, the clients on the others. Three alternating runs of 8 s, the old release first in each round. Steal was at most 0.08 s in a run, no run had an error, and `verify` found no violation.

A closed loop on 512 connections at `--scale 20`, in memory, with 4 aggregator threads and one pair with 3 threads each; latencies in ms:

| Cluster | Program | Statements/s | Read p99 | Write p99 | Checkout p50 |
|---|---|---|---|---|---|
| Healthy | 0.4.1 | 187k, 159k, 146k | 4.1, 4.6, 4.6 | 8.7, 9.6, 9.6 | 19.6, 23.4, 25.8 |
| Healthy | 485c1347 | 151k, 139k, 140k | 5.5, 5.4, 5.8 | 10.2, 10.4, 10.6 | 19.2, 22.0, 21.6 |
| One leaf down | 0.4.1 | 184k, 164k, 155k | 4.3, 4.4, 4.7 | 7.1, 7.4, 8.3 | 18.8, 22.9, 23.9 |
| One leaf down | 485c1347 | 175k, 154k, 151k | 5.0, 5.2, 5.5 | 7.6, 9.0, 9.0 | 15.7, 19.2, 19.6 |

One pair with one thread for each node, at `--scale 4` and 12,000 statements/s on 256 connections:

| Program | Read p50 | Write p50 | Checkout p50 | Checkout p99 | Dashboard p99 |
|---|---|---|---|---|---|
| 0.4.1 | 2.8, 3.0, 2.9 | 6.7, 7.0, 6.8 | 27.4, 29.1, 28.5 | 36.9, 39.1, 39.1 | 13.4, 16.1, 13.7 |
| 485c1347 | 0.4, 0.4, 0.4 | 0.8, 0.8, 0.8 | 2.6, 2.7, 2.6 | 4.5, 4.6, 4.5 | 14.3, 20.0, 16.7 |

**The saturated throughput is lower in every round:** by 19, 12 and 4% on a healthy pair, and by 5, 6 and 3% with one leaf down. The machine became slower during the series, which counts against the program
that ran second, but the new one is also below the old one's next run in three of four cases. These runs do not show which change costs it. Suspects are the delay levels, which fall whenever the utilization
is below 70%, and the work that admission and the phase timers add to each statement.

Two further series tried to locate the loss. Commit 3a5f322f has the leaves' admission control and the phase timers, and its successor 08258bbc adds the delays that follow utilization and the scheduler's users.
Each series ran on a fresh AMD EPYC virtual machine with 32 cores, whose host had other tenants. Both commits were built with `make build`, and they ran alternately, the older one first in each round.
Every run started a new healthy cluster with the layout of the closed loop above and a memory limit of 4 GiB for each node, on cores 0 to 7. That commit's own load generator, on the other cores, loaded `--scale 20`,
and 2 s later ran `marketplace run --connections 512 --duration 8 --warmup 0`. The CPU time is that of the three servers, and the steal time is the sum over all 32 cores. No run had an error; `verify` was not run.

| Series | Commit | Thousands of statements/s | Median | CPU for each statement, µs | Steal, s |
|---|---|---|---|---|---|
| 1 | 3a5f322f | 142.8, 124.4, 97.7, 137.1, 140.0, 146.0, 125.0 | 137 | 47.7, 54.4, 63.6, 48.6, 48.0, 46.4, 52.3 | 0.05, 0.52, 31.02, 2.06, 0.05, 0.04, 0.08 |
| 1 | 08258bbc | 126.9, 128.0, 142.5, 125.8, 136.1, 172.3, 120.3 | 128 | 53.3, 52.2, 47.4, 53.4, 49.0, 40.0, 55.9 | 0.20, 13.01, 0.16, 5.23, 0.05, 0.02, 0.14 |
| 2 | 0.4.1 (9cac3534) | 138.3, 127.7, 135.4, 142.9, 128.5, 120.6 | 132 | 47.5, 51.7, 49.5, 46.7, 51.1, 54.2 | 0.11, 0.25, 0.11, 0.07, 0.11, 0.23 |
| 2 | 3a5f322f | 116.9, 113.1, 125.9, 132.3, 130.6, 120.3 | 123 | 56.7, 58.7, 52.8, 50.2, 51.0, 55.5 | 0.12, 0.15, 0.10, 0.05, 0.07, 0.11 |

The first series neither shows nor excludes a cost of the delays. The median of 08258bbc is 7% lower, but its mean is 4% higher, and it is slower in only four of seven rounds. Steal disturbed the second to fourth rounds,
and the other four differ by -11, -3, +18 and -4%.

In the second series, 3a5f322f differs from the release by -15, -11, -7, -7, +2 and 0%, and its median is 7% lower. The median CPU time for each statement rises from 50 to 54 µs, about equally on the aggregator and on the leaves.
This suggests that some of the loss precedes the new delays, but it does not establish that: the median lies inside the release's range, and the last two rounds show no loss.
The changes between these two commits also include the scheduler, the unity build and a changed load generator, so the series does not single out admission or the phase timers.

**The cause is therefore still unknown.** The runs of one commit vary by more than the loss, even with little steal. Commit 08258bbc was not compared with 485c1347.

At the moderate load, one dashboard of a run takes about 12 ms longer than the median of 1 to 3 ms. That appeared after the delays and the scheduler had been built, and its cause is not known.
