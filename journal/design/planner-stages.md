# Binder, logical plan, optimizer and planner

## Problem

`Binder` had 64 methods and `Optimizer` 44, each class spread over five files that shared all of its fields. `Optimizer`
chose rewrites, join order, routes and locks in one step, and kept its first error in a field while it went on with
placeholder plans. Statistics and costs had no place to go, and nothing could print what the binder had produced. Four
wrong answers came from things that the bound query could not express: the name of a column, a `ROLLUP` key, the identity
of a common table, and the digits of a quotient.

## Options

| Option | Assessment |
|---|---|
| A tree of relational operators, with rewrite rules over it | Not built. MySQL defines names, merging, locks and rounding by query block, and join ordering needs the flat set of sources that a block already has. Each rule would have had to find the block again. |
| An optimizer pass that fixes each join order and index before distribution | Not built. A derived table is planned once alone and once as the lookup side of a join, with other conditions, and only the routes tell which is cheaper. One annotation for each block loses the second plan. |
| Query blocks as the logical plan, and an optimizer library that the planner calls for each block | Chosen. `OrderJoins` and `ChooseAccessPath` take logical types and return plain values, so statistics can replace their estimates without touching distribution. |
| Column ids that are distinct from the slots of execution | Not built. The mapping would be the identity. Only names need ids of their own, because two names can have one slot, and only the binder uses those. |

The class boundaries follow commit f09a982, with further classes for common tables, subqueries, windows, variables, tables and
clauses. That commit kept the error field; here every function returns its error.

Merging derived tables stays in the binder. Conversions depend on whether an operand is a column or a constant, so merging
after typing would change answers.

## Checks

Golden plans were recorded first. The restructuring changed none of them, and none of the plans of 8,941 records of
sqllogictest and of the query generator. Instructions in `PlanStatement`, counted with Callgrind, before and after all changes:

| Statements | Before | After |
|---|---|---|
| sqllogictest's `select1` | 399.9 million | 396.4 million |
| Generated queries | 326.2 million | 325.3 million |
| Marketplace, sysbench and TPC-C | 6.77 million | 6.72 million |

Returning errors had one cost that no test showed. Each `StatusOr<Stream>` enlarges its caller's stack frame, and 230 nested outer
joins then overflowed a fiber's stack. The recursive join functions now change their stream in place, and a test nests joins to the limit.

## Grouping sets

`ROLLUP` was a join with a table of levels, with each key inside `IF`. The operator `GroupingSets` keeps the types of the keys,
and evaluates each key once for each row. Two keys over 40,000 rows took 439 million instructions before and 349 million
after. A `ROLLUP` on the aggregator also no longer calls a leaf for its table of levels.

The join had one accidental benefit: it let the leaves combine equal rows before repeating them. The rule for aggregation before joins
therefore treats `GroupingSets` as a join.
