# A quotient differed from itself across a subquery

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** `HAVING AVG(stars) >= ALL (SELECT AVG(stars) ...)` returned no row, and a product with a quotient from a
derived table was 1286.10 instead of 1285.71.

**Cause.** Only scalar subqueries kept the extra digits. Other slots rounded them.

**Fix.** `IN`, `ANY`, `ALL`, derived tables that MySQL merges, and `MIN` and `MAX` without `GROUP BY` keep them too.

The first version also widened `MAX(ROUND(a / b, 2))`, which a text column then stored with nine digits. The search for
a quotient now stops at rounding and casts.

**Test.** `tests/sql/answers/quotients.test`.
