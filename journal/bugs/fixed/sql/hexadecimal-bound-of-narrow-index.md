# A hexadecimal bound was compared with a clamped indexed column

**Found by** an independent model-run review of the indexes on expressions.

**Symptom.** `n * 2 > X'0100'` missed rows if a `TINYINT` column indexed `n * 2`, and `INSERT IGNORE` had clamped its values.

**Cause.** The test for a bound within the column's range read the literal as the number 0, and the comparison reads it as 256.

**Fix.** A binary string does not count as a bound within that range.

**Cost.** Such a comparison does not use the index.

**Test.** `tests/sql/answers/indexed_expressions.test`.
