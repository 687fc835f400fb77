# Nested IN subqueries exhausted an aggregator

**Found by** the independent model-run test of limits.

**Symptom.** 15 levels of `(... IN (SELECT ...)) IN (SELECT ...)` stopped the event loop and took all memory.

**Cause.** Each level lowers its left operand several times, which was not counted as planning work.

**Fix.** It is counted, so the statement gets error 3170.

**Test.** `LimitsTest.RefusesExponentialExpansion`.
