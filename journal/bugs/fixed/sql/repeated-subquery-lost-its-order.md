# A repeated subquery lost the order of its `UNION`

**Found by** an independent model-run review of the fix for [tied rows](repeated-subquery-ties.md). No release had this bug.

**Symptom.** `(SELECT x FROM t WHERE ... UNION ALL SELECT 0 LIMIT 1)` returned 0 although `t` had a row, if `ORDER BY` or `HAVING` used its
alias. `JSON_TABLE()`, recursive tables and window functions gave another row than MySQL, and a recursion that only `LIMIT` ends gave error 3636.

**Cause.** `BreakLimitTies` sorted every block by its outputs unless it read one table.

**Fix.** A block that reads a set operation, a recursion or `JSON_TABLE()` keeps that order, and the operands get the sort keys. The keys of
a window and of `GROUP BY` come before the outputs.

**Cost.** Each operand of such a `UNION` is sorted, unless an index has the order.

**Test.** `tests/sql/answers/repeated_subqueries.test`.
