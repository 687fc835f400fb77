# The maximum of FLOAT(M,D) could not be copied

**Found by** an independent model-run test of clients.

**Symptom.** If a `FLOAT(8,2)` had 999999.99, `SET price = price`, `INSERT ... SELECT` and `CREATE TABLE ... SELECT` got error 1264.

**Cause.** The nearest `FLOAT` is 1000000, which is out of range. MySQL copies the bytes between two `FLOAT` columns without a check.

**Fix.** An assignment accepts that value from a `FLOAT` with the same M and D. Unlike in MySQL, a column with another M or D still checks the range.

**Cost.** None.

**Test.** `tests/sql/answers/stored_values.test`.
