# A quotient differed from itself across a subquery

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** `HAVING AVG(stars) >= ALL (SELECT AVG(stars) ...)` returned no row, and a product with a quotient from a
derived table was 1286.10 instead of 1285.71.

**Cause.** Only scalar subqueries kept the extra digits. Other slots rounded them.

**Fix.** `IN`, `ANY`, `ALL`, derived tables that MySQL merges, and `MIN` and `MAX` without `GROUP BY` keep them too.

**Test.** `tests/sql/answers/quotients.test`.
