# A DOUBLE parameter matched several BIGINT values

**Found by** the independent model-run test of values and writes.

**Symptom.** With the parameter 1.2e18, `DELETE ... WHERE id IN (?, ?)` removed three rows instead of one.

**Cause.** The comparison used doubles. MySQL converts a constant to the type of a `BIGINT` column.

**Fix.** Comparisons, `IN` and `BETWEEN` make such a constant exact.

**Test.** `tests/sql/answers/constant_operands.test`.
