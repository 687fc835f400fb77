# A FLOAT lost digits in a VARCHAR column

**Found by** the independent model-run test of values and writes.

**Symptom.** 1234567 was stored as `1234570`.

**Cause.** The assignment used the display format, which has six digits.

**Fix.** It stores as many digits as fit. `TEXT` columns and `ALTER TABLE` keep the display format, as in MySQL.

**Test.** `tests/sql/answers/dependent_values.test`.
