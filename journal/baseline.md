# The baseline and what later changes gained

The tag `baseline` is commit 137c1e5. [docs/performance.md](../docs/performance.md) has the current
figures and describes the machine.

## Building the baseline

Its `scripts/build-packages.txt` lacks `libhowardhinnant-date-dev`. No CMake file asks for that library, so the
configuration succeeds, and `src/types/temporal.cc` then fails on `<date/date.h>`. On Debian 12, from a current checkout:

```sh
scripts/install-packages scripts/build-packages.txt
git worktree add ../baseline 137c1e5 && make -C ../baseline build
```

The current list contains the baseline's whole list. Its other additions serve the static RocksDB and the Debian package,
which the baseline does not have. We found this by comparing the lists, CMake files and includes, not by a build on a
fresh machine. Pass `--previous-program ../baseline/build/release/twinleaf` to `bench.comparison`. Release 0.2.0 is commit
265a676, and builds with its own list.

## Release 0.2.0 against 70f47d4

Both ran alternately under the newer load generator, three times, with the settings of docs/performance.md. The rows with
an asterisk are 12b1a43, on another machine. The runs on 44 million rows were closed loops of 6 s, which began 4 s after a
restart. The one from the disk came second, with a warmer row cache.

| Statements/s [connections] | 0.2.0 | 70f47d4 | Ratio |
|---|---|---|---|
| 44M rows, one leaf down, cached | 39k (34-42k), 136 µs | 112k (112-115k), 54 µs | 2.9 |
| The same from the disk | 54k (49-54k), 135 µs | 105k (104-107k), 65 µs | 2.0 |
| 1.1M rows, healthy [512] | 212k (199-214k), 36 µs | 194k (177-209k), 39 µs | 0.92 |
| The same [64] | 106k (105-112k), 62 µs | 128k (115-129k), 60 µs | 1.21 |
| 1.1M rows, one leaf down [512] | 259k (256-266k), 29 µs | 217k (214-224k), 32 µs | 0.84 |
| The same, `@5x3` * | 304k (230-315k), 24 µs | 264k (246-280k), 28 µs | 0.87 |
| `oltp_point_select`, `@6x1` [256] | 217k (217-237k), 31 µs | 203k (202-216k), 33 µs | 0.94 |
| `oltp_update_non_index` [256] | 79k (65-87k), 77 µs | 89k (77-89k), 70 µs | 1.13 |
| The same [512] * | 90k (82-91k), 71 µs | 88k (86-90k), 68 µs | 0.97 |
| `oltp_insert` [256] | 77k (74-78k), 79 µs | 79k (74-80k), 76 µs | 1.03 |
| `oltp_write_only` [64] | 66k (45-71k), 100 µs | 74k (68-75k), 96 µs | 1.13 |
| Hot row [256] | 93k (93-104k), 32 µs | 102k (96-104k), 29 µs | 1.10 |
| Hot item [256] | 107k (102-107k), 61 µs | 107k (106-109k), 62 µs | 1.00 |
| Bulk load, rows/s | 2.3M (2.0-2.6M) | 2.9M (2.8-3.0M) | 1.24 |
| Dashboard, rows/s | 82M (80-97M) | 75M (53-77M) | 0.91 |

So large data gained, and several workloads in memory lost. The losses of point selects and of the dashboard were not profiled.

The manual's short open-loop runs had 1 s of warm-up, so each series began with runs at 100k/s that only warmed the restarted
servers. Their p99 was 24 / 13 ms and 7.0 / 11.5 ms before the dashboard pairs, and 160 / 145 ms before the rising rates. The
rates that failed had 326 / 319 ms (140k/s cached) and 40 / 41 ms (105k/s from the disk). Offered 160k/s and 180k/s cached, the
servers completed 153k/s and 157k/s, with 82,000 and 185,000 errors or unfinished operations.

## Baseline against 95bf824

The commands of [release 0.2.0](#beside-the-peers), with `--previous-program` naming the baseline's `twinleaf`, and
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

## The figures of release 0.2.0

These were its manual's figures, on the same type of machine. Runs last 1 to 8 s unless a line says otherwise.

### Beside the peers

All servers of a system share 8 cores and one disk, and acknowledge a write when two of them have it.
The systems ran alternately. Twinleaf is one aggregator with 6 threads and one pair of leaves with 2
threads each, unless a line says otherwise. The peers are PostgreSQL 15 with a synchronous standby, and
a MariaDB 10.11 semi-synchronous pair that does not sync its relay log.

`NAME:COUNT` sets a system's connections; the default is 64 and 256. The first round runs each count,
and the other two repeat the better one. The table gives that count in brackets.

```sh
scripts/install-packages bench/comparison/packages.txt && make build
compare="/usr/bin/python3 -m bench.comparison"
$compare --duration 8 --workloads marketplace_within_limits \
  --systems twinleaf_leaf_down:256:512 twinleaf:256 postgresql:64:128
$compare --duration 4 --workloads point_select point_select_text read_only \
  --systems twinleaf twinleaf_one_leaf_thread:256 postgresql:64 mariadb:64
$compare --duration 4 --workloads update_non_index write_only insert
$compare --duration 3 --workloads hot_row hot_item --systems twinleaf postgresql:64 mariadb:64
$compare --workloads bulk_load dashboard --systems twinleaf:1 postgresql:1
```

| Statements/s | Twinleaf | Best peer | Ratio | Target |
|---|---|---|---|---|
| Marketplace within the p99 limits, one leaf down | 194k (158-194k), 37 µs [512] | PostgreSQL, healthy: 51k (50-53k), 130 µs [128] | 3.8 | 2: met |
| The same, healthy | 120k (110-134k), 59 µs [256] | The same | 2.3 | 2: met |
| `oltp_point_select` | 235k (211-247k), 31 µs [256] | PostgreSQL 109k (108-127k), 72 µs [64] | 2.1 | 2: met; 19 µs: **missed** |
| The same, 1 thread per leaf | 219k (148-258k), 31 µs [256] | The same | 2.0 | 2: just met; 19 µs: **missed** |
| The same as text, 2 threads per leaf | 204k (165-209k), 35 µs [256] | MariaDB 84k (78-88k), 94 µs [64] | 2.4 | 2: met; 19 µs: **missed** |
| The same as text, 1 thread per leaf | 219k (165-220k), 32 µs [256] | The same | 2.6 | 2: met; 19 µs: **missed** |
| `oltp_read_only` | 84k (74-84k), 79 µs [256] | MariaDB 81k (73-95k), 98 µs [64] | 1.0 | |
| `oltp_update_non_index` | 76k (71-83k), 80 µs [256] | PostgreSQL 19k (18-22k), 286 µs [64] | 4.0 | 4, 80 µs: at both, without margin |
| `oltp_insert` | 76k (63-83k), 81 µs [256] | PostgreSQL 18k (18-22k), 360 µs [256] | 4.2 | 4: within the noise; 80 µs: **just missed** |
| `oltp_write_only` | 65k (40-66k), 99 µs [64] | PostgreSQL 41k (40-58k), 158 µs [64] | 1.6 | 2: **missed** |
| Decrements of one hot row | 83k (76-94k), 37 µs [256] | MariaDB 1,015 (820-1,030), 862 µs [64] | 82 | 60k: met |
| Checkouts of one hot item | 95k (94-103k), 69 µs [256] | MariaDB 2,620 (2,510-2,630), 323 µs [64] | 36 | 2: met |
| Bulk load of 10M rows, rows/s | 2.1M (2.1-2.8M), 2.8 µs | PostgreSQL 527k (515-648k), 3.0 µs | 4.0 | 2: met |
| Dashboard over 10M rows, rows/s | 79M (73-81M), 0.08 µs | PostgreSQL, 7 workers: 25M (24-26M), 0.31 µs | 3.2 | 2: met |

Limits of these ratios:

- **Twinleaf needs many connections.** In one run with 64, it served 126k point selects, 47k updates,
  42k inserts and 40k hot-row decrements a second. PostgreSQL's one run of inserts with 64 gave 22k,
  which would make that ratio 3.5.
- **Point selects depend on the machine.** The peers ran reads only with 64 connections, their better
  count in an earlier series. On another machine of this type MariaDB reached 208k/s at 38 µs, and in a
  1-second trial on a shared one it was faster than Twinleaf with 64 connections, 162k against 146k.
- **The rate within the limits** is the first that passes without an error, in steps of 10% down from
  the closed loop's rate. With a leaf down, one search failed at 215k/s and another passed its first
  probe. The worst failed at 195k/s and 175k/s, with a read p99 of 191 and 29 ms.
- In one preliminary run, MariaDB's closed-loop marketplace rate was 30% below PostgreSQL's, so it was
  left out of that search. MySQL 9 (`--systems mysql`) was the best peer in none of that run's five
  workloads, and was not measured further. Only PostgreSQL ran the last two lines.
- PostgreSQL loads a file with one process, and Twinleaf with several threads; their CPU per row is
  about equal. Twinleaf's figure lacks a later compaction ([journal](bulk-load.md)).

Causes of the misses. The profiles are of earlier commits; none was taken of these runs.

- **CPU of point selects and inserts.** A statement takes two TCP round trips where a peer takes one.
  About two thirds of the samples are in the kernel, mostly sends and wake-ups
  ([journal](wake-ups.md)).
- **`oltp_write_only`.** A transaction takes 6 client round trips, 4 calls to leaves and a distributed
  commit, and the hottest key is in 3% of the transactions
  ([journal](lock-scheduling.md)). With 256 connections one run fell to 45k, probably from
  waits for that key's lock; no profile confirmed that.

### Other calls

The same set-up with 32 connections, 1-second runs and a table of 200,000 rows. Cells are calls/s.

```sh
$compare --systems twinleaf:32 postgresql:32 --duration 1 --workloads range_10 range_1000 \
  range_100000 secondary_index unique_index in_10 in_1000 prepare connect insert_10 insert_1000
```

| Call | Twinleaf | PostgreSQL | Ratio |
|---|---|---|---|
| Range of 10 rows | 55k (53-56k), 105 µs | 64k (60-65k), 127 µs | 0.9 |
| Range of 1,000 rows | 10.0k (9.7-10.4k), 562 µs | 12.9k (12.2-13.5k), 627 µs | 0.8 |
| Result of 100,000 rows | 168 (162-175), 42 ms | 136 (136-139), 52 ms | 1.2 |
| Local secondary index, 10 rows | 35k (34-35k), 146 µs | 56k (55-57k), 143 µs | 0.6 |
| Global unique index | 67k (64-68k), 95 µs | 69k (68-70k), 116 µs | 1.0 |
| `IN` list of 10 keys | 59k (57-61k), 100 µs | 49k (48-51k), 167 µs | 1.2 |
| `IN` list of 1,000 keys | 5,030 (5,000-5,060), 1.2 ms | 1,330 (1,280-1,590), 6.1 ms | 3.8 |
| `INSERT` of 10 rows | 10.9k (10.1-11.5k), 450 µs | 11.4k (11.0-11.6k), 454 µs | 1.0 |
| `INSERT` of 1,000 rows | 525 (452-539), 8.3 ms | 337 (323-359), 20 ms | 1.6 |
| Prepare, execute, close | 63k (62-64k), 104 µs | 40k (39-40k), 201 µs | 1.6 |
| Connect and disconnect | 17k (17.0-17.4k), 125 µs | 1.2k (1.2-1.3k), 6.3 ms | 14 |

The largest gap is a lookup without the shard key, which seeks in all 32 partitions. See
[Shard keys](../docs/shard-keys.md). `oltp_read_only` is in the previous table.

### The full topology on one machine

40 aggregators, 200 leaves, 3,200 partitions and 25,000 connections share the 32 cores with the load
generator: `/usr/bin/python3 -m bench.full_topology --warmup 3 --duration 5`, three times. Statements
use the text protocol, and `verify` passed after each run. The machine's cores waited 2% of their time
for the host.

| Measurement | Result | Target |
|---|---|---|
| Start; idle cluster | 1.1 s (0.9-1.1); 0.9 cores (0.7-0.9), 2.3 GiB | |
| 100,000 connections | 1.7 KiB each, without kernel memory | 16 KiB: met |
| Fan-out over 3,200 partitions | 4.7 ms (4.6-5.2); the slowest of 100 took 11-14 ms | 20 ms: met |
| 50k/s without dashboards | 265 µs (264-275); p99 read 10.4 ms (4.3-16.4), write 12.2 ms (7.4-20.0) | |
| 50k/s with dashboards | 270 µs (268-278); p99 read 11.5 ms (4.3-16.1), write 18.1 ms (16.1-19.2) | |
| The dashboards' effect on that p99, by run | Reads -2%, +11%, 0%; writes -10%, +32%, +159% | Under 20%: met for reads, **missed** for writes |
| 100k/s with dashboards | 187 µs (184-189); p99 read 360 ms (74-360), write 367 ms (81-413); no errors | |
| 150k/s offered, with dashboards | 156-161k/s with the warm-up's backlog, 135 µs (132-136); read p99 1.4 s (0.4-2.2); 0, 560 and 60,343 errors | 150k/s, 100 µs: **missed** |

Only 50k/s met the p99 limits, in one run of three, and 150k/s overloads the machine. Each of the 8,000
links is nearly idle, so almost every message costs a send and a wake-up of its own
([journal](wake-ups.md)). The cause of the writes' higher p99 beside dashboards was not
established.

## 44 million rows on RocksDB

After [reads on the loop](uncached-reads.md) and before the [new storage engine](storage-engine.md), closed loops with one
leaf down gave 116k/s (100-120k) cached and 68k/s (61-76k) from the disk. Each row is one open-loop run, after a restart
and 3 s of warm-up. `verify` found no violation.

| Files | Offered | Duration | p99 read / write, ms | Seconds over a limit |
|---|---|---|---|---|
| Cached | 75k/s | 300 s | 228 / 12.2 | 12: the first 7, while the caches filled, and 5 later ones |
| Cached, with 20 s of warm-up, on a busier host | 75k/s | 300 s | 8,214 / 8,214 | 253, with 79,269 errors or unfinished operations |
| Cached | 88k/s | 300 s | 13.7 / 16.1 | 40 |
| Cached | 100k/s | 20 s | 128 / 126 | 19 |
| From the disk | 35k/s | 45 s | 5.4 / 9.8 | 2 |
| From the disk | 50k/s | 300 s | 18.8 / 27.4 | 120 |

CPU is the limit. At 100k/s the shards take 41% of the 8 cores, the aggregator 34%, dashboards 9%, compaction 5% and
the witnesses 2%.

A healthy pair with 2 threads per leaf serves 119k/s (43-123k) at 61 µs in a closed loop with cached files; the 43k is
the first run after the load. A PostgreSQL pair with 512 MB of buffers and 128 connections serves 49k/s (47-49k) at
155 µs. That is 2.5 times, against a target of 3. The runs checked their answers, but `verify` was not completed.
