# One comparison used several results of a random subquery

**Found by** an independent model-run test of reporting queries.

**Symptom.** `(1, 2) = (SELECT x, x FROM t ORDER BY RAND() LIMIT 1)` was true for some rows.

**Cause.** Each field of a row subquery is a subquery of its own, and the test for a volatile operand did not look into
subqueries.

**Fix.** `IsVolatile` does, for comparisons, `HAVING` and `ORDER BY`. The fields of a volatile row subquery come from
one outer join.

**Cost.** None measured.

**Test.** `tests/sql/answers/repeated_subqueries.test`.
