# Immutable push operators over one slot array

## Problem
A point read has 19 µs of CPU in all, and the kernel takes about 13. Running the plan may cost 1 to
2 µs on each side, so it cannot build an operator tree for each execution. The same operators must
also scan millions of rows, and run on both tiers.

## Options
| Option | Why not |
|---|---|
| Pull iterators | Their state lives in objects, which each execution must allocate or take from a pool |
| Column batches | Fastest for scans, but a one-row statement pays for the set-up, and rows arrive one at a time from RocksDB anyway |
| Push to a callback (chosen) | |

Only the last was built. An operator is immutable and shared by all threads; its state is on the
fiber's stack. A consumer stops its producer with a status that allocates nothing. The one operator
that must pull, the ordered merge, pulls from network streams and not from other operators. The wire
format lists each node's fields once, for a writing and a reading archive; the reader checks every
slot and position, so operators do not.

## Measurements
One aggregator and one pair on a 32-core virtual machine with a load average of 40 to 55, so times
are inflated and only comparisons within a run count.

In a profile of `oltp_point_select`, this library took 1.4% of the samples on the aggregator and
1.5% on the leaves, without storage and transport. That was about 1.4 µs on each side.

| Change | Query | CPU before | After |
|---|---|---|---|
| A cache of recent keys before the group and join hash tables, with faster decimal sums (the two were not timed apart) | Join with a reference table, grouped by a text column, 3M rows | 2,050-2,370 ms | 1,490-1,740 ms |
| The same | `GROUP BY` an integer, 10M rows | 3,540-4,480 ms | 3,420-3,770 ms |
| Sliding window frames as suffix results plus a running state | `SUM` over `ROWS 1000 PRECEDING`, 100,000 rows | 3,550 ms | 50 ms |
| A shard drops the `IN` keys of other shards before it sorts them | 300 lists of 1,000 keys | 2,640 ms | 2,200 ms, within noise |

We expected the key cache to help integer keys as much. It does not: over half of that scan is
RocksDB's iterator, and Debian builds RocksDB with assertions.

## Scans

The dashboard aggregate cost 0.4 µs a row, and the target was 0.14. We considered column batches again.
On paper they would take about 15 ns a row against 30 for a tuned loop over rows, and would need a
second form of every expression, so they were not built. The row store now returns batches of entries
from a cache of pages, and the operators stay row-at-a-time:

- A scan decodes the columns of its filter, and the others only for selected rows.
- `COUNT` and exact `SUM` and `AVG` of a column take no virtual call.
- One integer or date is hashed as it is, in groups, hash joins and `DISTINCT` aggregates alike.
- A scan is divided among up to four scan threads for each shard. The aggregator divides the targets,
  so ordered merges and flow control needed no change. It stops dividing for a plan whose output was
  long, because each part repeats the groups. The first version also divided a scan that had no
  snapshot, because all its partitions were on one shard; a review found the torn read.

On an idle 32-core virtual machine, with 8 server cores, 2 threads per leaf and 4M rows, three
alternating runs of commits 2bc9233 (which has the page cache) and 9c0a950 gave 32M rows/s (22-32M)
and 53M (49-55M). Each run is the mean of two scans, which took from 30M to 71M rows/s after the change.
The parts of this list were not timed apart there. A scan takes about 75 ns a row: 29% decoding, 19%
accumulation, 17% the group lookup and 25% the row store.

## Other shapes

A shared machine with a load average of about 100, of which the servers had 8 cores to themselves.
Tables of 5M, 2M, 200,000 and 5,000 rows with skewed keys. Cells are wall time / server CPU in ms, the
best of two or three runs, with the client's start. "Before" is release 0.1.0 and "after" includes the
page cache. PostgreSQL 15 had 7 workers and unlogged tables.

| Query | Before | After | PostgreSQL |
|---|---|---|---|
| Dashboard, 5M rows | 625 / 1,980 | 74 / 370 | 297 / 1,830 |
| `COUNT(*)`, 5M rows | 461 / 1,520 | 40 / 160 | 165 / 730 |
| Filter by dates and text, 2M rows | 311 / 1,090 | 46 / 220 | 154 / 690 |
| Decimal filter, product, `MIN` and `MAX`, 5M rows | 672 / 2,270 | 140 / 920 | 359 / 2,320 |
| Up to 200,000 integer groups, top 10 | 1,222 / 2,930 | 524 / 1,190 | 2,722 / 2,690 |
| 200,000 text groups, top 3 | 293 / 470 | 217 / 310 | 341 / 340 |
| `COUNT(DISTINCT)` | 790 / 2,000 | 208 / 610 | 623 / 630 |
| Top 10 of 2M rows by a decimal | 290 / 960 | 37 / 130 | 175 / 830 |
| `ORDER BY` the primary key, `OFFSET 10000` | 87 / 210 | 28 / 40 | 67 / 20 |
| Grouped join with a reference table | 577 / 1,970 | 107 / 640 | 271 / 1,520 |
| Join on both shard keys | 1,530 / 5,820 | 118 / 760 | 779 / 5,310 |
| Grouped join of 2M rows with 200,000, not co-located | 7,900 / 20,110 | 978 / 1,850 | **439** / 2,830 |
| Sort of 500,000 rows | 308 / 790 | 194 / 480 | 830 / 740 |
| 500,000 whole rows to the command-line client | 847 / 770 | 908 / 410 | **731** / 330 |

| Change | Query | Before | After |
|---|---|---|---|
| Batches, late decoding and integer keys, without the page cache | Dashboard | 625 / 1,980 | 525 / 1,950 |
| The same | `COUNT(DISTINCT)` | 790 / 2,000 | 462 / 1,350 |
| A batched join remembers its lookups; with the page cache | The join that is not co-located | 6,135 / 13,680 | 2,317 / 2,970 |
| The leaves aggregate before that join | The same | 2,317 / 2,970 | 1,091 / 2,020 |
| The table whose join column has no index is read first | 5M rows with 50 distinct keys, written as the second table | 2,933 / 3,320 | 68 / 360 |

Partial groups and partial `DISTINCT` keys are passed on when they take 1/32 of the memory for buffered
rows, so dividing a scan does not multiply them without bound.

Wrong guesses:

- Batches alone saved no CPU on the dashboard while RocksDB's iterator supplied them one by one.
- A cache of lookups in reference tables changed nothing, because a long scan joins them through a hash
  table already. It was dropped.
- A direct comparison of decimals of equal scale (commit 29999c1) gave 920 ms against 900, and was
  removed.
- Remembering lookups removed 90% of the calls' rows but raised the aggregator's CPU from 1,350 to
  2,190 ms, probably through cache misses in its tables. Aggregating first brought that to 750.

## What is still slow
- The final phase of an aggregate, and a join that is not co-located, run on one aggregator thread.
  Nothing is repartitioned among the leaves.
- The first scan after a restart fills the page cache, at 0.5 µs a row.
- `ORDER BY` the primary key without `LIMIT` sorts on the leaves, although each partition is sorted.
- Nothing spills to disk. A statement that passes its memory limit fails with error 1041. Each part of
  a divided scan keeps its own set for a `DISTINCT` aggregate, and its own hash table of a join.
