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

A lookup index on a status would make most writes depend on one partition, so that the failure of one pair stops them all. Other
indexes than those of foreign keys therefore need a measurement. The sampler is that of commit f09a982, without its histograms. The
measure is the mean number of rows with the value of a random row, which a single frequent value dominates: a value with the
share p of n rows adds p²n. The count of distinct values would hide it. The limits of 64 rows and a thousandth of the table are
estimates and were not tuned. Times are excluded, because concurrent inserts all have the current one.

## Unsharded tables

An unsharded table has an empty shard key. Unique keys, co-located joins and the online change of a shard key then need almost no
new code. A partition for each table would spread them, but a transaction on a queue and its related tables would need a
distributed commit, and the catalog and shadow indexes a further field. It was not built.
