# A condition went on after a NULL conjunct

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `kind = 'json' AND JSON_EXTRACT(value, ...)` got error 3141 for a row without a kind, and later conjuncts
assigned their variables.

**Cause.** Conditions used the three-valued `AND`, which must look for a false operand.

**Fix.** In a filter and in `IF()`, `AND` ends at NULL. As in MySQL, it goes on in `CASE WHEN`.

**Test.** `tests/sql/answers/evaluation_order.test`.
