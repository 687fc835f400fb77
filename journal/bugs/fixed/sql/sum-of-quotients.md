# A SUM of quotients lost its extra digits

**Found by** the independent model-run test of connectors.

**Symptom.** `SUM(1 / 3) * 3000` was 999.9000 instead of 1000.0000, and `INSERT ... SELECT` stored the rounded sum.

**Cause.** [The fix for quotients in subqueries](subquery-quotient-digits.md) covered only `MIN` and `MAX`.

**Fix.** Without `GROUP BY`, the result of `SUM` keeps those digits too.

**Test.** `tests/sql/answers/distributed_aggregates.test`.
