# An inserted value read NULL from an AUTO_INCREMENT column

**Found by** an independent model-run test of the fixes of stored values.

**Symptom.** With an `AUTO_INCREMENT` column `id`, `INSERT ... VALUES (NULL, id + 1)` stored `NULL`, where MySQL stores 1.

**Cause.** The value read the given `NULL`. In MySQL, the column is 0 until its value is generated.

**Fix.** Such a read gives 0, also if the column is omitted, which was refused.

The same test reported that `UPDATE t JOIN u SET u.b = t.g, t.a = t.a + 5` copies the old value of the generated column `g`. That is the
[documented rule](../../../../docs/guide/sql.md#evaluation-order) for every column, where [MySQL's answer depends on its
plan](joined-update-new-values.md), so it is unchanged.

**Cost.** None.

**Test.** `tests/sql/answers/stored_values.test`.
