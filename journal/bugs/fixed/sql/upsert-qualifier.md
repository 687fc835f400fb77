# An upsert ignored the table of an assigned column

**Found by** the independent model-run test of values and writes.

**Symptom.** `ON DUPLICATE KEY UPDATE other.v = 1` changed the target's `v`.

**Cause.** Only the column's name was looked up.

**Fix.** The whole reference is resolved, so that is error 1054.

**Test.** `tests/sql/answers/names.test`.
