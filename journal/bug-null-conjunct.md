# A condition went on after a NULL conjunct

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `kind = 'json' AND JSON_EXTRACT(value, ...)` got error 3141 for a row without a kind, and later conjuncts
assigned their variables.

**Cause.** Conditions used the three-valued `AND`, which must look for a false operand.

**Fix.** Where NULL counts as false, `AND` ends at it.

**Test.** `tests/sql/answers/evaluation_order.test`.
