# Choosing an index

## Problem

The planner sees neither statistics nor parameter values. `status = ? AND customer_id = ?` took
whichever index was declared first, and an `OR` over two indexes scanned the table. On 3 million
marketplace rows in 32 partitions, 42 of 83 short statements, which were written to find such cases,
took more server CPU time than both 25 ms and ten times the latency of MySQL 8.4.

## Options

| Option | Assessment |
|---|---|
| Distinct-value counts from samples | Not built. They separate `status` from `customer_id`, but not `status = 'failed'` (0.1% of the rows) from `status = 'captured'` (95%), nor a narrow range from a wide one, because one cached plan serves all values. |
| Histograms, and a plan for each class of values | Not built. Each execution would classify its parameters, and a queue's histogram is stale within seconds. |
| Index probes at planning time, as in MySQL | Not built. They cost a round trip to the leaves for each execution. |
| Comparing the indexes on the leaf while the scan runs | Chosen. It sees the values and each partition's data, keeps no state, and costs nothing until a scan has rejected 8 rows. |

## Design

A scan has one index, which defines its order, and up to four alternatives: ranges of another index,
or a union of several. After 8 rejected rows it counts up to 8 entries of each alternative, and it
doubles both numbers from then on. If an alternative ends within the count, the scan computes the keys
that those rows have in its own index, and reads the ones after its position. So the operators above
it see the same rows in the same order, and one mechanism gives index choice, index unions, and the
choice between an ordered index with a `LIMIT` and a selective one with a sort. The work is within a
constant factor of the best index, as long as that has at most 131,072 entries in the partition.

A scan that locks ranges would lock the rows that it rejects, and all updates with
`status = 'captured'` would meet on the first eight. So it counts its own entries and those of the
alternatives before it takes a lock, unless a limit can end it early. It then locks the ranges and
rows of the index that it uses. A call that carries a transaction's index patches uses no alternative.

The join order still needs estimates, and they are guesses: an equality on the shard key selects
fewer rows than one on another integer, then comes a range with both bounds, then an equality on
another type. Statistics would improve this, and the choice between lookups and a hash join.

## Other plans that read fewer rows

| Statement | Plan |
|---|---|
| A join, or a global index, with `ORDER BY ... LIMIT` | The first table is read in pages of 64, 256, ... rows by its index key. Leaves cannot merge their partitions lazily, because operators push rows. Passes with growing limits were considered, but the last one sorts the whole table in memory. |
| `GROUP BY` or `DISTINCT` with `ORDER BY ... LIMIT` | Each partition stops after that many groups. |
| `DISTINCT`, or one `MIN` or `MAX` for each group, over an index prefix | A loose index scan. It seeks only after 8 entries of a group, so small groups cost no seeks. |
| `? IS NULL OR a = ?` | The first term guards a range over the whole index. |
| `EXISTS`, `IN`, `NOT IN` | Batched semi-joins and anti-joins, or a join with the subquery's distinct keys if those are fewer. |

## Measurements

One aggregator and two leaves on a loaded machine. Times are the CPU time of all three processes,
the lowest of up to four runs. Each family of statements is served by one of the changes above; they
were not timed apart. Every answer had MySQL's checksum.

| Statement | Before, ms | After, ms | Rows read after |
|---|---|---|---|
| `status = ? AND customer_id = ?` | 2512 | 7 | 1 |
| Open ranges of two indexes | 4106 | 17 | 125 |
| `OR` over two indexes | 52 | 2 | 18 |
| A keyset page within a status | 113 | 7 | 204 |
| The newest rows of two statuses | 845 | 11 | 218 |
| `DISTINCT status` | 46 | 4 | 864 |
| A page of groups | 994 | 5 | 905 |
| A page of a join | 894 | 8 | 728 |
| `NOT IN` a large table | 777 | 2 | 70 |
| Statements over their limit, of 83 | 42 | 0 or 1 | |

The one is a list of `(order_id, status)` pairs. It reads the `status` index as before, and its time is near its
limit of 131 ms in both versions. Single runs suggested a regression; alternating runs did not.

Aggregating before a hash join inside each partition lowered a report over 200,000 items and 200
categories from 53, 47 and 56 ms to 32, 30 and 33 ms (alternating medians of 20 runs). Counting rows
had no visible cost in a scan of 600,000 rows: 65, 70 and 68 ms before, and 66, 54 and 65 ms after.

Generated statements fare much worse. Of 943 from `tests/differential/access_paths.py`, over 1,500
rows in 4 partitions, 156 read more than ten times MySQL's handler reads plus one row for each
partition access. For 58 of those MySQL reads nothing, as with `a = 0 AND a = 3`. Others are locking
reads with a limit, which take several passes, and joins whose size is guessed wrongly. The worst read
255,311 rows against 344: an `EXISTS` without an index on its correlation column ran for each row.

## What went wrong

Lower estimates for ranges, and cheaper lookups, made two joins slower (0.4 s to 2.7 s, and 4.5 s to
8.9 s of CPU time; one run each). Both started with `status = ?`, which tied with a far more selective
condition. That led to the ranking of conditions above.

Every index that began with the shard key became an alternative of the primary key, with the same
rows. An alternative must now use a condition that the scanned index does not.
