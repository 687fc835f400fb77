# Ranges and joins from conditions of another form

## Problem

Public reports of slow plans in similar systems named kinds of ordinary statements. In release 0.4.1, many took 30 to 2,800 times as long as on
MySQL 8.4, because they scanned a table. A write with such a condition also locked the whole table.

## Decision

No rewrite replaces a condition. Each one only adds a range or a filter that every matching row satisfies, and the original condition still runs.
So a derivation needs to be a superset, and not an equivalence.

The times are the best of three executions on 300,000 orders and 50,000 customers, in one run of each version on a loaded machine.

| Change | Example | Before, ms | After, ms | MySQL, ms |
|---|---|---|---|---|
| Ranges from negations | `NOT (id < 77 OR id > 80)` | 7.9 | 0.16 | 0.07 |
| Ranges from `BETWEEN` of two columns | `? BETWEEN created_at AND paid_at` | 25 | 0.16 | 0.10 |
| The key of a binary string | `email = BINARY ?` | 8.0 | 0.25 | 0.10 |
| Bounds for a binary collation | `email = ? COLLATE utf8mb4_bin` | 9.3 | 0.21 | 0.06 |
| A prefix up to the escape character | `LIKE ? ESCAPE '!'` | 9.0 | 0.24 | 0.07 |
| A join with a closed range is guessed to select 0.1%, not 9% | 20 periods of five minutes | 1,219 | 1.5 | 0.4 |
| An anti-join stops at its first match | `LEFT JOIN ... WHERE o.id IS NULL` | 179 | 5.7 | 1.2 |
| `IN (query)` of another type is a join | `BIGINT` and `DECIMAL`; two character sets | 60; 13 | 0.35; 0.9 | 0.14; 0.27 |

Three more changes have plan tests, but were not timed: join conditions and filters from an `OR` of several tables, a lower cost for a covering
index, and the scan as a competitor of a wide index range. The same holds for limits in derived tables, the extremum of `ANY` and `ALL`, and `IN` below `OR`. The factor 14 for a fetched row is the lowest that the dashboards had shown.

## Wrong guesses

- A text that is equal in `utf8mb4_bin` need not be equal in the column's collation. The first pads with spaces, and `utf8mb4_0900_ai_ci` does not. So it
  gets a range instead of a key.
- The aggregator drops an `IN` list that its ranges imply. That test had to learn that equal keys do not imply equal bytes.
- An integer and a text compare as decimals, not as doubles, and no cast has that exact conversion. `DISTINCT` on the texts would return a row twice for
  `'1'` and `'01'`. So that `IN` is still no join.
- Making the scan a competitor of every index range gave statistics to a recursive query with one table. Its 1,000 guessed rows then chose a hash table of
  20,000 rows over five lookups. Only ranges with constant bounds compete now.
- One more `Stream` in the frame of `JoinSource` overflowed the stack at 270 nested outer joins, which had needed nearly all of it. The recursion now
  has smaller frames, and checks the remaining stack.

## Open

An `OR` of global unique keys, a date against a number, and a locking `LIKE` on a global index still scan. So do integers against texts in `IN` and `EXISTS`, and
`IN` in the select list, or with a nullable column below `OR`. Some groupings lack a loose index scan, and `DISTINCT` over a join is no semi-join.
