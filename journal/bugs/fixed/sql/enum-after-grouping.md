# An ENUM was text after ROLLUP or MAX

**Found by** the independent model-run test of query rewrites.

**Symptom.** `GROUP BY e WITH ROLLUP HAVING e >= 2` returned no rows. `MAX(e)`, as a sort key or as a column of a derived
table, sorted by name, and in MySQL by number.

**Cause.** `ROLLUP` was rewritten to a join with a table of levels, with each key inside `IF`, whose result is text. So is
the result of `MAX`.

**Fix.** The operator `GroupingSets` writes each key, or NULL, to a slot of the key's own type. `MIN` and `MAX` of an
`ENUM` or `SET` column are cast back to its type in `ORDER BY` and in a derived table. An earlier attempt, which rewrote
the comparisons with numbers, had broken their type in JSON.

**Where MySQL has no single answer.** It compares the text of a `ROLLUP` key if the key's table is not the first of a join,
and the number of `MAX(e)` if it groups through a temporary table. We always compare the number of the key, and the text
of `MAX(e)` inside an expression.

**Test.** `tests/sql/answers/grouped_enums.test`, `test_enum_keeps_its_number_after_grouping`, and the cases `rollup_enum`
and `maximum_enum` of `tests/differential/test_plan_dependence.py`.
