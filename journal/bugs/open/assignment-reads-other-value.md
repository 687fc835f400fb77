# Two assignments read another value than MySQL's (open)

**Found by** an independent model-run test of the fixes of stored values.

**Symptom.** With an `AUTO_INCREMENT` column `id`, `INSERT ... VALUES (NULL, id + 1)` stores `NULL`, where MySQL stores 1.
`UPDATE t JOIN u SET u.b = t.g, t.a = t.a + 5` copies the old value of the generated column `g`, where MySQL copies the new one.

**Cause,** from reading the code. The reference to `id` probably reads the given `NULL`, where MySQL has 0. The second case has
no diagnosis.

**Test.** No test shows this bug yet.
