# Operands of unrelated types gave other answers than in MySQL

**Found by** the differential test against MySQL 8.4.

**Symptom.** About 1 in 3,000 mistyped random expressions differed, and 1 in 850 with parameters. For example,
`DATE(IF(c, 0, shipped))` was the zero date instead of NULL, and `'2024-13-01 10:00:00'` as a `TIME` was `00:20:24`. `?
= ''` got error 1267 on a `utf8mb4_general_ci` connection, and `CONV(?, 16, 10)` read a decimal number.

**Cause.** MySQL's answer depends on the function that reads each operand. The test compared those workloads only with
Twinleaf itself.

**Fix.** Most mixes get MySQL's answer. A few get error 1235 (`coercion/rules.cc`), except in stored views and table
definitions. [Wider refusals](refused-operand-mixes.md) were undone. Refusing every mix was rejected, because applications write
`COALESCE(day, '')`. MySQL's loss of an hour in a copied `TIMESTAMP` is not imitated. Rare differences remain.

The first version made a table with `CHECK (day <> '0000-00-00')` unwritable after an upgrade, and refused `ALTER TABLE`
for other checks. It also copied MySQL's reading of `'2024-02-29T09:00:00'` as the time `00:20:24`. Both were undone. An
independent model-run test of the fix found that it also broke stored `JSON_VALID` checks of bytes and views with a
`UNION` of two collations, and refused ordinary statements such as `TIME_TO_SEC(IFNULL(t, 0))`. Those work again.

**Test.** `StoredViewTest`, `tests/sql/answers/refused_conversions.test`, `test_mistyped_operands_get_the_answer_of_mysql_or_a_refusal`, `test_parameters.py` and `functions.txt` in
`tests/differential`.
