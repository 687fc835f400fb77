# A column that became generated kept its values

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** `MODIFY total INT AS (a * b)` kept the values of `total INT DEFAULT (a * b)`.

**Cause.** The rewrite was skipped if the two expressions had the same text.

**Fix.** It is skipped only if the column was generated already, and each name still denotes the same column.

**Cost.** Such a statement now rewrites the rows.

**Test.** `tests/sql/answers/stored_values.test`.
