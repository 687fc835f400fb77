# Where joins run, and in which order

## Problem

With 3,200 partitions, a statement that reaches all of them by accident costs as much as thousands
that are routed. Joins must stay inside a partition when the shard keys allow it, and otherwise move
as few rows as possible. The planner has no statistics and does not see parameter values.

## Design

A plan under construction is open while running it in each partition and concatenating the results
is correct. It carries, for each column of the shard key, the expressions that are known to equal it.
Two plans are co-located if these sets intersect in every column. That one test covers joins on the
shard key, two tables with the same constant, grouped derived tables and correlated subqueries.
Grouping and windows stay in the partitions if their keys contain a member of each set.

Join order is greedy: next comes the table with the fewest estimated matches for each row so far.
Each table is planned twice, alone and with the join conditions as lookup keys, and the cheaper plan
is used. Dynamic programming was not built: with guessed sizes it has little to optimize, and greedy
plans and runs a join of 61 tables in under 20 ms.

## Measurements

Marketplace data (30,000 orders and order lines, 10,000 items), 4 leaves, 16 partitions, one machine
with a load average of 32 on 32 cores. Three alternating medians, in milliseconds. The alternative
was forced by writing the query differently.

| Query | Chosen plan | Alternative |
|---|---|---|
| One customer's lines with their items | Batched lookups: 0.49, 0.53, 0.35 | Hash join on the aggregator: 4.1, 3.8, 4.4 |
| The lines of 500 customers with their items | Batched lookups: 9.8, 9.6, 7.9 | One call for each row: 68, 65, 120 |
| Average total by status | Partial aggregates: 6.3, 6.9, 9.0 | All rows to the aggregator: 11.9, 9.3, 10.8 |
| All orders with their lines | Index join in each partition: 45, 49, 46 | Hash join on the aggregator: 36, 36, 43 |

The last line was a wrong guess: at this size, on loopback, a seek for each row costs more than
sending both tables. The index join stays, because it needs no memory and spreads over the leaves,
while the hash join is refused once a table exceeds the aggregator's limit. A merge join of two
co-located primary keys should beat both, and is not built.

## Locking with LIMIT

`UPDATE ... LIMIT 10` and `FOR UPDATE SKIP LOCKED LIMIT 1` over all partitions cannot lock in the
scan: each partition would lock its own first rows, and concurrent workers would skip rows that
nobody takes. Candidates are found without locks, merged, and then locked and checked one by one.
The first round asks only for the top rows. A second, unlimited round starts only if those do not
fill the limit.

## What went wrong

Planning each derived table twice doubles the work at each level of nesting: 30 nested `IN`
subqueries reached the planning limit. Remembering plans by source and conditions brought that to
50 ms, but a chain of 48 views still ran for seconds, because derived equalities made the conditions
differ on each path. Lookup plans of derived tables are now tried only two levels deep.
