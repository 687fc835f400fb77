# Plans address one flat array of slots

## Problem

A distributed planner moves work all the time: a filter into a scan, a join to the leaves, half of
an aggregate to the aggregator. If a column is a position in its input's row, each move renumbers
expressions, and a mistake gives a wrong value silently. Plans are also cached by statement shape,
so they cannot look at literal values.

## Options

| Option | Assessment |
|---|---|
| Positions in each operator's row, with outer references for subqueries | Not built. Each join order and pushdown needs a rewrite of the expressions above it, and joins copy rows. |
| One slot for each column and computed value of the statement | Chosen. An expression is valid wherever its slots have been written. |

What followed from the choice:

- A correlated subquery, the right side of an index join and a recursive step are one mechanism: a
  plan that reads slots which were written before it started.
- A hash join is a nested loop over a keyed `Materialize`. The same node serves `IN` and correlated
  subqueries that have no index.
- After grouping, a slot holds the first row's value, so `SELECT a + 1 ... GROUP BY a + 1` needs no
  matching of expressions. `ONLY_FULL_GROUP_BY` is a separate check that changes no plan.
- Column pruning is one last pass (`SlotResolver`). The optimizer never lists columns.
- `INTERSECT`, `EXCEPT` and `ROLLUP` are rewritten to grouping, and have no operators.

Routes, ranges and limits are expressions, evaluated at each execution. A range only has to contain
the matching rows, because the scan repeats its conditions as a filter. That makes `id = 7.5`, prefix
indexes and `LIKE` prefixes safe without case analysis.

A point read from PyMySQL took 0.172, 0.153 and 0.134 ms with a cached plan, and 0.235, 0.186 and
0.270 ms when a system variable in it prevented caching (alternating medians of 2,000 statements; 4
leaves on one 32-core machine with a load average of 32, so only the difference means much).

## What went wrong

- **Each fragment carries all slots of the statement.** A `UNION ALL` of 5,000 lookups spent over
  6 s serializing types. Renumbering for each fragment would bring back the rewriting that slots
  avoid, so fragments times slots is limited to 4 million, and that statement is refused in 0.2 s.
- **A route of one key cannot fall back to all partitions.** Its fragment may hold the final
  aggregate. The first version refused `int_key = 1e30` and an unknown `ENUM` member, which match
  nothing and now route. A `DOUBLE` of 2^53 or more against a `BIGINT` can match several keys, and is
  still refused.
- **Shared expressions multiply.** A row comparison uses each field twice, so 40 nested ones are
  2^40 nodes to evaluate and send. Each copy now counts toward the planning limit.
