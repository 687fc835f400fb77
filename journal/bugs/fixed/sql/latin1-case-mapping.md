# UPPER and LOWER of latin1 text used Unicode's mappings

**Found by** the independent model-run test of values and writes.

**Symptom.** `UPPER('µ')` left latin1, so an `UPDATE` got error 1366.

**Cause.** `ConvertCase` ignored the character set.

**Fix.** In latin1 only the pairs of ISO 8859-1 change.

**Test.** `tests/sql/answers/latin1.test`.
