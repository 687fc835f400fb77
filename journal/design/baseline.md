# The baseline and what later changes gained

The tag `baseline` is commit 137c1e5. [docs/performance.md](../../docs/performance.md) has the current
figures and describes the machine.

## Baseline against 95bf824

The commands of docs/performance.md, with `--previous-program` naming the baseline's `twinleaf`, and
`previous` or `previous_leaf_down` among the systems. Both ran alternately under the newer load generator,
with 6 aggregator threads and 2 per leaf. Cells are the median of three runs, their range, and CPU per
statement. The baseline had 256 connections, and 64 on the last two lines; 95bf824 had its better count.

| Statements/s | Baseline | 95bf824 | Ratio |
|---|---|---|---|
| Marketplace within the p99 limits, one leaf down | 61k (60-76k), 75 µs | 194k (158-194k), 37 µs | 3.2 |
| `oltp_point_select` | 159k (143-192k), 44 µs | 235k (211-247k), 31 µs | 1.5 |
| The same as text | 134k (131-158k), 52 µs | 204k (165-209k), 35 µs | 1.5 |
| `oltp_read_only` | 22k (20-26k), 229 µs | 84k (74-84k), 79 µs | 3.8 |
| `oltp_update_non_index` | 44k (43-48k), 125 µs | 76k (71-83k), 80 µs | 1.7 |
| `oltp_insert` | 41k (40-43k), 120 µs | 76k (63-83k), 81 µs | 1.9 |
| `oltp_write_only` | 33k (26-38k), 161 µs | 65k (40-66k), 99 µs | 1.9 |
| Hot row | 38k (34-44k), 68 µs | 83k (76-94k), 37 µs | 2.2 |
| Hot item | 3,130 (2,890-3,210), 299 µs | 95k (94-103k), 69 µs | 30 |

Part of some ratios is the connection count. At the baseline's count, one run of 95bf824 gave 186k for the
marketplace, 45k for `oltp_write_only`, 40k for the hot row and 63k for the hot item. So the hot row gained
nothing measurable at 64 connections. The baseline has no figure for the bulk load or the dashboard: after
loading 10M rows, its leaves did not answer the `COUNT(*)`.

The baseline's 61k is below the 81k of the series that follows, which had 3-second probes, 4 aggregator
threads and another machine. Which of those matters was not measured.

Release 0.1.0 was not in this series. Its published figures, from another machine and shorter runs, were
134k with a leaf down and 132k healthy. The healthy figure is now 120k (110-134k), so no gain is shown
there. Nor is there one for updates and inserts (75k and 76k then).

Wrong guess: one thread per leaf was cheaper for point selects on a shared machine, 24 µs against 31. Here
both layouts cost 31 µs, and one thread lost on `oltp_read_only`, 67k against 84k. `SCHED_BATCH` was not
tried again on the full topology.

## Baseline against 4784440

The marketplace mix with one leaf down, on 8 server cores, 256 connections, 3-second runs, alternating.
Both used the newer load generator:

```sh
TWINLEAF_BUILD_DIRECTORY=... /usr/bin/python3 -m bench.comparison --systems twinleaf_leaf_down \
  --connection-counts 256 --duration 3 --workloads marketplace marketplace_within_limits
```

| Round | Within the p99 limits: baseline | 4784440 | Closed loop: baseline | 4784440 |
|---|---|---|---|---|
| 1, with CPU taken by the host | 56k, 75 µs | 95k, 51 µs | 87k | 89k |
| 2 | 82k, 56 µs | 127k, 44 µs | 96k | 160k |
| 3 | 81k, 57 µs | not run | 100k | not run |

That is about 1.5 times, from two pairs of runs instead of three. Commit 5f33c79 gave 109k, 134k and
135k in a separate series. The baseline's other workloads were not measured.

The changes in between were not timed one by one on an idle machine. Their own measurements are in
[row-store.md](row-store.md) (B+tree memtable, row cache, huge pages, static linking),
[execution-model.md](execution-model.md) and [write-ahead-log.md](write-ahead-log.md).

## Experiments

These ran once each, two at a time on 16 cores each, so small differences mean nothing.

| Aggregator / leaf threads | Point select | Update | Marketplace, closed loop |
|---|---|---|---|
| 4 / 2 (chosen) | 128k | 76k | 144k |
| 3 / 3 | 115k | 69k | 103k |
| 4 / 4 | 133k | 66k | 119k |
| 4 / 4 with link-time optimization | 124k | 65k | 119k |

Link-time optimization gained nothing, as two thirds of the time is in the kernel, so it is not used.

**One scan thread did all the work.** A dashboard over 10M rows used 2 cores although each leaf had 4
scan threads. Each shard counted only its own scans and chose the first idle loop, so all chose the
same one. Giving each shard another order of the loops took it from 5.4M rows/s (one run) to 16-24M.

## What went wrong in measuring

- The search for the rate within the limits first bisected. One latency spike at a low rate discarded
  every higher rate: a cluster that had a p99 of 16 ms at 103k/s was reported at 13k/s. It now steps
  down from the closed loop's rate, after a warm-up. The spikes came at the same probes in two clusters
  on one machine, which points at the host or the shared disk; their cause was not established.
- A virtual machine without other processes is not idle. In one round its cores waited 294 s for the
  host, and point selects fell from about 140k/s to 10k/s. Check the steal time before trusting a run.
- PostgreSQL's CPU time was sometimes far too low, because a backend that exited between two reads of
  `/proc` was counted in neither. The reader now repeats until the list of children is stable. The
  published figures predate that, so they can understate PostgreSQL's CPU time, but not its rates.
