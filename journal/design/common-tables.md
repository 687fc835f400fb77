# Making the references to a common table agree

## Problem

Each reference to a common table was planned alone. One read an index and another the primary key, so their sums of a `DOUBLE`
[differed](../bugs/fixed/sql/common-table-sums.md), and `total = (SELECT MAX(total) FROM r)` found no row. A table with `RAND()`
could have only one reference.

## Options

| Option | Assessment |
|---|---|
| Always materialize, as MySQL does | Not built. `r a, r b WHERE a.customer = 7 AND b.customer = 8` would read the whole table instead of two ranges. Groups by the shard key never meet on the aggregator today, and without spilling they could exceed its memory. |
| Materialize with the `OR` of all references' conditions | Not built. It keeps constant conditions, but not the lookups of a join, and has the same need for memory. |
| Keep the first result of each group that any reference reads | Not built. It keeps all lookups, but a reference without a condition still fills the memory. |
| Make each copy independent of the order of its rows, and materialize only what accepts no condition anyway | Chosen. |

## Design

Sums, averages and variances use a floating-point expansion, which is exact and is rounded once. Lists get the primary keys of their
rows as last sort keys, as windows already did. This applies only inside a common table with several references, so other
sums keep MySQL's last digits on a single partition.

A column that is not functionally dependent on the group keys, as in `ANY_VALUE()`, came from the first row that the plan found.
It now becomes an aggregate that keeps the row with the lowest primary key, so all such columns come from one row. Running the block
once would have cost its references their conditions, so that happens only if a subquery reads the column.

A block with a `LIMIT` or a volatile function runs once. That is decided for each block and not for each table, so a
common table that joins a limited derived table keeps its own conditions.

Millions of instructions for a statement with two references, over 40,000 rows in 16 partitions, counted with Callgrind:

| Common table | Before | After |
|---|---|---|
| `SUM` by group | 460 | 504 |
| `STD` by group | 468 | 547 |
| `ORDER BY ... LIMIT 10` | 469 | 262 |

## What went wrong

- The first exact sum was serialized into the aggregate's value for each row. That took 551 and 618 million instructions.
- Materializing every `LIMIT` would have refused a large one that used to stream. A buffer that grows too large is now
  dropped, and each reference runs the block itself, as before. A volatile or locking block cannot do that.
- The shared block keeps the slots of one reference. The first version assumed that no row of that reference could exist
  before the block had run. But an outer join can have set those slots to NULL, and a subquery that then ran the block
  overwrote them. The operator now restores the slots after a shared run.
- A volatile table that only filters is merged when its first reference is bound, before the second is known. Never merging
  it would cost single references their conditions, so such a statement is bound a second time.

## Not covered

A correlated volatile table with several references still gets error 1235. The choice among equal strings, and the repeated runs
of a large block, were [fixed later](../bugs/fixed/sql/common-table-equal-texts.md).
