# Testing answers against MySQL

## The problem

MySQL's conversion rules are defined by its code, and routing adds ways to be wrong that depend on the
data. Hand-written cases cover only what their author thought of.

## What was tried

**MySQL 9.6 as the only reference.** It rounds every quotient (`1/3*3` is `0.9999`) and has no `MD5` or
`SHA1`. MySQL 8.4.2 gives `1.0000`. In five seeds of queries 9.6 also gave four
answers that differ from those of both 8.4 and Twinleaf; in one, adding `GROUP_CONCAT` to the select
list made a NULL group disappear. So 8.4 is the reference, and the recorded answers come from it.

**A wrong first guess.** Of the first 22 differences in queries, most came from the reference server's
default collation being `utf8mb4_unicode_ci`. The runner now sets the collation, and varies it by seed.

**Operands of any type for every function.** 107 of 4,500 expressions differed, nearly all for inputs
such as `ROUND(date)` or a `TIME` compared with `'ab'`, where MySQL's answer depends on the function and
on whether the operand is a column. Not all are reproduced. That workload now compares one partition
with many.

**Twinleaf without keys as the reference for Twinleaf with keys.** This needs no knowledge of MySQL's
rules, so it can use any operand. In 100 seeds no lookup or join returned other rows than a scan. It did
find that an invalid date against a shard key was refused with error 1235; the key conversion now reads
it as a comparison does.

## What it found in Twinleaf

- Decimals in JSON lost their digits: `JSON_OBJECT('price', 10.50)` gave `10.5`.
- `IN`, `BETWEEN` and `CASE` compared two literals without the collation of a column among the operands.
- Joining texts of two collations was an error; in MySQL only comparing them is.
- Text that is no time equalled `00:00:00`.
- A JSON array could be stored in a `YEAR` or `BIT` column as 0.
- `JSON_CONTAINS` missed values in nested arrays, and `JSON_MERGE_PATCH` mishandled NULL.

## What it found in MySQL 8.4.2

250 seeds of 150 queries and writes ended with three differences. In one, MySQL's `EXCEPT` disagreed with
its own `NOT EXISTS` form. In one, a correlated `NOT IN` over a derived table with `LIMIT` dropped rows
that no row of that table matched. In one, `= ANY` over such a table gave NULL where Twinleaf gave 0; it
was not reduced.

The generator avoids these, which were frequent: an `IN` list of `TIME` values misses rows; an index
lookup rounds a fractional second that a scan does not; `EXTRACT(DAY_HOUR ...)` drops the day; `INSERT()`
miscounts multi-byte characters.

A later run showed the `NOT IN` shape again, and it reduced to a fault of MySQL: for a correlated subquery
over a derived table with `LIMIT`, `NULL NOT IN (...)` is NULL although `COUNT(*)` of the same subquery is
0. The `= ANY` case has the same shape and answers, but was not run again. In an outer join, MySQL also
returns the row 0 for `id = '-0.125e0'`, although it evaluates that comparison to false for the same row.

## Removing the known differences

Probing MySQL first corrected two of three beliefs:

- Only `BETWEEN` chooses one comparison type. `IN` and `CASE` choose one for each item, as Twinleaf did;
  they share only the collation.
- `CONCAT(COALESCE(3, 0.50))` is `'3.00'` in MySQL too. The digits of the branch show with `IF` and `CASE`,
  and with `COALESCE` only in a `UNION`, a text column or JSON.

The probes also found differences that applications are likelier to meet than the listed ones:
`name = j->>'$.name'` was case-sensitive, `TIME(created) > '9:00'` compared times where MySQL compares
texts, `time_column <> ''` was NULL, JSON in `BETWEEN` and `CASE` compared as JSON, and `YEAR()` and
`DATE_FORMAT()` of a zero date were NULL.

**Where the conversions go.** Putting the `YEAR` rule into the comparison node would need the same rule in
key lookups, routing and constant propagation, and a rewrite that replaces an expression by a column
would change the answer. Instead `MakeCoercedCall` adds the conversions as ordinary arguments when the
statement is bound. Operands of one type get none, so their plans are unchanged; speed was not measured.
The cost: a range on a `TIME` index with a text bound now scans, because an invalid bound compares as text.

| Workload | Statements | Before | After |
|---|---|---|---|
| `expressions`, 60 seeds | 18,000 | 8 | 4: two overflows beside NULL, a product above 65 digits, `-00:00:00` |
| `assignments`, 40 seeds | 6,000 | 9 | 4, from two inserts that are now error 1235 |
| `coercions`, 15 seeds | 4,500 | 99 | 47: 19 are error 1235, 13 differ in whether or which error, 15 in value or type |

## No silent difference

The listed differences were then treated as faults: each became MySQL's answer or error 1235.

**Wrong guess: the list was the worst of it.** About 270 statements written as an application would write
them (Sakila, WordPress and Laravel schemas, reports, user variables) and compared byte for byte found
faults that 18,000 random expressions had not, because the generator never puts an aggregate or a
subquery inside an expression, and its comparison ignores trailing zeros and column names:

| Statement | Twinleaf gave | MySQL |
|---|---|---|
| `AVG(flag) * 100` | 33.3300 | 33.3333 |
| `0.3333 < (SELECT AVG(flag) ...)` | 0 | 1 |
| `INSERT ... SELECT a / 7` into a wider column, `SET @x = 1 / 3` | 4 more digits | 9 |
| `WHERE doc->'$.on'` for `false` | No row | The row |
| `WHERE created IS NULL` for a zero date in a `NOT NULL` column | No row | The row |
| `GREATEST(created, '2024-02-01')` | `2024-02-01` | `2024-02-01 00:00:00` |
| `SELECT table_name FROM information_schema.tables` | The name `table_name` | `TABLE_NAME` |
| `JSON_OBJECT('a', IF(c, TRUE, FALSE))` | `true` | `1` |

**Digits of a quotient.** A slot always has the scale of its type, and sorting, `DISTINCT` and derived
tables rely on that. Rewriting `AVG` as `SUM / COUNT` would need two accumulators, and gives 9 digits where
MySQL gives a `DOUBLE` 16. So the slot gets a type with 18 more digits, and the internal call `quotient()`
restores the declared type above it. Scalar subqueries use the same call. It costs a `Project` below a sort
on `AVG`; speed was not measured.

**`IF(c, 1.50, 0)`.** The earlier belief was that MySQL's digits depend on its plan. They do, but only
through a temporary table, and it sends `0` for scans, sorts and aggregates. Such an output is now
computed as text and declared `DECIMAL`, which both protocols send as text anyway.

**`latin1_swedish_ci`.** It had the general weights, so `Müller` equalled `Muller`. Weights decide keys and
partitions, and cannot change under stored rows. A flag in the stored type selects the right weights, and
old columns keep theirs under the same name, so that a dump or `CONVERT TO` repairs them. The same was
not done for emoji in `utf8mb4_unicode_ci`, which MySQL treats as all equal: old and new text columns could
then not share a foreign key, in a collation that is a common framework default.

**User variables** had lost their collation, so `@v = 'a'` was error 1267 on a `utf8mb4_general_ci`
connection, and a variable from a case-sensitive column compared without case. They now keep it.

**Many rows.** The `reports` workload runs aggregates, joins and writes over 20,000 rows, because batches and
parallel scans start far above the 25 rows of the other workloads.

**What was not copied.** MySQL 8.4.2 returns overwritten memory for `COALESCE(decimal, datetime)` and some
`CONCAT`s of a datetime and bytes, and the second 60 for `CAST('... 23:59:59.5' - INTERVAL 3 DAY AS SIGNED)`.
Where its answer is arbitrary but stable, as for `CONV(date)`, the statement is refused.

New seeds afterwards, before the last fixes that they led to:

| Workload | Statements | Other rows or values | Cause |
|---|---|---|---|
| `expressions` | 18,000 | 2 | Digits of `UNIX_TIMESTAMP() / x`, fixed. MySQL rounds a computed `TIME` constant to the column that it is compared with. |
| `coercions` | 4,500 | 6 | Four are now error 1235. A number below 1 as a date, and text `IN` a list of invalid dates, a date and a `SET`, remain. |
| `queries`, `writes` | 12,000 | 3 | MySQL: an index finds `BIGINT` rows for `= 0.5e0`; `GROUP_CONCAT` is `''` where `COUNT` is 0; the `NOT IN` shape above, not reduced again. |
| `reports` | 960 | 0 | |

Two more rounds (24,000 expressions, 24,000 queries and writes, 1,920 reports) found one fault in Twinleaf:
`INSTR('ß', 'ss')`. Four differences were faults of MySQL: it returns rows for `c = 'a' AND c = 'A'` under
`utf8mb4_bin`, matches 2^64 - 1 with `WHEN -1`, gives NULL for `NULL NOT IN` an empty set, and again used an
index for `= 0.5e0`. Another was the order of two JSON objects, which it leaves unspecified.

A last round of half that size found two faults that are not fixed, both with numbers from 2^63, and a
`DIV` of `IFNULL` of a `DECIMAL UNSIGNED` that is error 1690 only in Twinleaf. Of its four differing queries,
two were MySQL's `INTERSECT ALL` and `EXCEPT ALL`, which disagreed with its own `EXISTS` form. The other two
have the `NOT IN` and `id = -0.07` shapes above, and were not reduced.

Three later differences were reduced, and each is a fault of MySQL. `tests/sql/answers/pushed_conditions.test`
holds the minimal statements.

| Seed | MySQL's fault | MySQL agrees with Twinleaf after |
|---|---|---|
| `queries` 5 | In an outer join, a primary key lookup matches 0 with `'-0.125e0'`. | `USE INDEX ()` |
| `queries` 129 | In a filtered derived table, `EXCEPT` lets `(3, NULL)` remove `(3, 'Zoë')`, whose text column is `NOT NULL`. | A rewrite with `NOT EXISTS`. `derived_condition_pushdown=off` corrects the seed's statement, but not the minimal one. |
| `writes` 111 | For `= ANY` over a derived table with `LIMIT`, the plan with `<auto_key0>` lacks the correlated `WHERE` clause. | Selecting `c0 + 0` in the subquery |

**Oracle's drivers.** Neither Debian 12 nor conda-forge has Connector/J. Connector/Python 9.6, pure and with
its C extension, ran text and prepared statements, transactions and session resets in `utf8mb4` and `latin1`.

Connector/Python failed on a non-ASCII `latin1` error message, and its C extension garbled a non-ASCII name of
a prepared column. In `latin1` and `utf8mb4`, the bytes of such names in error packets and column definitions
equal those of MySQL 8.4.2, so the server was not changed. The driver itself was not run against MySQL.

## Typed JSON scalars, and the last known values

**Dates in JSON.** A value holds normalized text, which has no syntax for a date. A binary document format
would have needed a migration, and a prefix inside the string could collide with user data. The text now has
a tab before such a string: normalized text had no tab, and a parser reads it as whitespace. The format of the
string gives its type. The cost is one search for a tab in each parse, and a copy of each JSON value that is
sent; speed was not measured.

**Wrong guess: the `IF` fault was about unsigned numbers.** `IF`, `CASE` and `ELT` pass a conversion to an
integer on to their branch, so `IF(c, 2.5, 1e0) | 0` differed too. `CAST(... AS SIGNED)` does not if the result
is text. The spurious error 1690 came from `DECIMAL UNSIGNED`, which MySQL makes signed in these functions.

**Wrong guess: MySQL rounds only computed `TIME` constants.** It rounds text and numbers to the scale of the
column too, but not `TIME` literals, variables or prepared parameters. The first fix worked only in the select
list, because the plan cache turns the literals of `WHERE` into parameters. Those now have a label.

| Workload, new seeds | Statements | Other values | Cause |
|---|---|---|---|
| `expressions`, before | 36,000 | 3 | The `TIME` and `CAST` rules above. MySQL finds 2^64 - 1 `IN (column, -1)`. |
| `expressions`, after | 12,000 | 1 | `ELT`, then fixed. |
| `coercions`, before | 18,000 | 21 | Among them `date_column >= UNIX_TIMESTAMP(...)`, now error 1235. |
| `coercions`, after | 12,000 | 10 | Two are trailing zeros in JSON. Eight mix dates or times with numbers or bytes, and remain. |
| `queries`, `writes` | 90 seeds | 0 | |

**Collations were measured, not changed.** Of 13,684 characters (U+0020 to U+33FF, U+FE00 to U+FFFF and emoji),
this many must move to give MySQL's order: 357 in `utf8mb4_0900_ai_ci` (none below U+0250), 1,992 in
`utf8mb4_unicode_520_ci` and 4,110 in `utf8mb4_unicode_ci`. The last also differs in letters, such as `ø` = `o`.
A fix needs the weight tables of Unicode 9.0, 5.2 and 4.0, which ICU lacks, and a flag in the stored type as for
`latin1`, with the same restriction on foreign keys.

`docs/guide/sql-types.md` lists what remains.

## Daylight saving time and fixed scales

The tests had only fixed offsets, and no `FLOAT(M,D)`. `parameter-types.md` has the counts of the new workloads.

**Wrong guess: MySQL keeps the instant wherever it has one.** Of 25 ways to write a `TIMESTAMP` in the second of two
equal hours, 7 do: defaults, `ON UPDATE` and texts with an offset. `NOW()` does not. Nor does a copy of a column under
the default `sql_mode`, although it does under an empty one. Twinleaf follows MySQL, except that a copy or a parameter
never loses the hour. Two columns compare by local time in MySQL's scans and by instant through an index; `MAX` gave
02:50 without an index and 02:20 with one. Twinleaf uses instants there, and local times for the results of functions.

**A tolerance inside the comparison** would have made key lookups, routes and hash joins miss rows, unless each knew
of it. The binder rewrites instead: a constant becomes the value that the column would store, two columns are rounded
to their common scale, and only other operands get a function with a tolerance. The first version kept a constant whose
stored value lay outside the tolerance. In 3 of 4,000 statements MySQL did not: 65432.21 in a `FLOAT(9,3)`.

**`FOUND_ROWS()` after an `OFFSET`** needs the number of skipped rows, also when none is returned. Skipping on the
aggregator would send them all, and a second query would double the cost of the last page. The leaf now reports the
number with its warnings. `SQL_CALC_FOUND_ROWS` ran a second statement with its own snapshot; the count is now the
first input of a join in the same plan.

**Lowering `AUTO_INCREMENT`** needs a new sequence, and an insert with the old one between the search for the highest
row and the switch would be repeated. Relying on the unique key was rejected, because `REPLACE` would overwrite the
row. Writes wait while one `MAX` query runs. Raising the value still blocks nothing.
