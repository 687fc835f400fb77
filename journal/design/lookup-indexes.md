# Lookup indexes and unsharded tables

## Problem

A schema from MySQL has no `GLOBAL`, so each search by a secondary index, and each check or cascade of a foreign key, reached
every partition. Such a statement cost 50 to 90 times as much CPU time on 200 leaves as on 4. Adding leaves made the
application slower.

## Options

| Option | Verdict |
|---|---|
| Make the index itself global | Not built. A range, an order, a loose scan, an index union and a search beside the shard key all need the local index. A global index is routed by all its columns, so `(order_id, position)` would not serve `order_id`. All entries with NULL would be in one partition, on which most inserts would then depend |
| A global copy that is read like any global index: entries first, then the rows by key | Used only if the source is itself global. Without statistics, the planner cannot tell a parent with 3 children from one with 3 million. For the latter, `ORDER BY id DESC LIMIT 20` or `COUNT(*)` would fetch every row through the aggregator. The plan is also a closed stream, which a join cannot batch |
| A global copy that only names the partitions (chosen) | The plan, its pushed-down operators and its estimates stay as they are. A value with many entries is noticed while the statement runs, at the cost of one bounded call |

An entry with NULL in a routing column is stored in the partition of its row. Omitting it would save its space, but bulk loads,
restores, sorted builds and the repair after `FORCE` all count or compare one entry for each row and index.

The entries of a foreign key are routed by the columns of the parent's shard key if the key starts with those, and otherwise by all
its columns. Except for a parent key that has its shard key in later columns, that is the partition in which the insert locks
the parent key anyway. A dump creates a child before its parent, when the kind of the parent is unknown. So the index of a foreign key
to a reference table is marked `LOCAL`, which `SHOW CREATE TABLE` preserves.

## Locks

A locking scan first locks the same ranges of the lookup index, in the same mode. A new row needs an entry there, so it cannot appear
in a partition that the scan skips. A scan with a limit, with `SKIP LOCKED` or with alternative indexes may lock less than its ranges,
so the lookup would block
more writers. That is accepted for a limit or alternatives if the index was measured to be selective. With the foreign key to a
tenant, it would serialize all updates of that tenant, so such a scan uses no lookup.

An insert writes its row and its entry in parallel. If it starts between the two calls of a locking search for
its value, and its row is in one of the searched partitions, the two deadlock. In return, two locking searches for one value now meet
in one partition first, and no longer deadlock with each other.

## Which indexes

Release 0.4.0 gave every foreign key a lookup index. That made the [deletion of a child need its parent's
partition](../bugs/fixed/schema/child-delete-needs-parent-partition.md), so foreign keys now get one only under `auto_global_indexes`.

A lookup index on a status would make most writes depend on one partition, so that the failure of one pair stops them all. Other
indexes than those of foreign keys therefore need a measurement. The sampler is that of commit f09a982, without its histograms. The
measure is the mean number of rows with the value of a random row, which a single frequent value dominates: a value with the
share p of n rows adds p²n. The count of distinct values would hide it. The limits of 64 rows and a thousandth of the table are
estimates and were not tuned. Times are excluded, because concurrent inserts all have the current one.

## Measurements

One client repeats an operation, with all nodes on one busy 32-core machine. The figures are milliseconds of CPU time of all nodes,
less their idle rate: the range of three alternating runs of one binary, with the indexes declared `LOCAL` and without.

| Operation | `LOCAL`, 4 leaves | `LOCAL`, 200 leaves | Lookup, 4 leaves | Lookup, 200 leaves |
|---|---|---|---|---|
| `SELECT` by the index | 0.42-0.59 | 47-71 | 0.22-0.44 | 0.26-0.44 |
| `UPDATE` by the index | 3.0-3.7 | 240-289 | 0.49-0.82 | 0.59-0.74 |
| Insert of a parent and a child | 0.71-1.2 | 1.5-2.5 | 0.88-1.1 | 1.7-2.2 |
| The same, and the deletion of both | 4.9-5.8 | 225-352 | 1.7-2.8 | 2.8-4.0 |

The first two lines are the best case: the indexed value equals the primary key, so an entry is in the partition of its row.
With different values, on 20 leaves, a lookup index raises an insert and a delete by primary key from 1.1-1.3 to 2.8-2.9 ms, because
both become distributed commits. The insert of a child was one already, and its change is within the noise. A `SKIP LOCKED` queue
in an unsharded table took 1.6 ms on 4 leaves and 1.0 ms on 200, in one run.

Single runs with a million children on 4 leaves, in wall time, with `LOCAL` and with the lookup index: `LOAD DATA` took 5.0 and 5.4 s,
and a cascade to 100,000 children 2.3 and 4.3 s. `ANALYZE TABLE` built a lookup index in 1.0 s.

## What went wrong

- A cascade through a global index locked each child with a call of its own, which the new default would have applied to every
  foreign key. It now reads 256 children in one call.
- The test of entries with NULL passed without their special routing, for its one row. It now has a second row, which fails without it.

## What still reaches every leaf

The goal of making these operations five times cheaper is missed: none was changed. On 40 leaves and 8 aggregators, in single runs
that include about 0.5 idle cores, no profile has a part whose removal would come near that factor.

| Operation | CPU ms, aggregators and leaves | Profile | Design that was not built |
|---|---|---|---|
| Write to a reference table | 6 and 38 | Each partition has a copy. On a leaf, replication takes 18%, sends 14% and waiting for events 16% | One copy for each leaf thread |
| `ORDER BY id DESC LIMIT 20` | 1.3 and 5.8 | The fragment is 42% of a leaf's time, so a bound that its partitions share would gain less than a factor of 1.7 | An index that is sharded by ranges |
| `CREATE`, `ALTER` and `DROP TABLE` | 167 and 326 | Adopting map versions is 21% of a leaf's time, and replication 14% | Fewer map versions, and no barrier for a new table |

On 4 leaves, those three schema changes take 79 ms of CPU time beside 2 tables and 272 ms beside 2,000. For each version, nodes
decode the whole catalog (22%), write the whole map to a file (21%) and copy its entries (14%). A constant cost needs a catalog with
shared structure, and a log of deltas in place of the files.

## Unsharded tables

An unsharded table has an empty shard key. Unique keys, co-located joins and the online change of a shard key then need almost no
new code. A partition for each table would spread them, but a transaction on a queue and its related tables would need a
distributed commit, and the catalog and shadow indexes a further field. It was not built.
