# ROLLUP returned a row for no input, and totals of another sample

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** An empty input gave a grand total. With `WHERE RAND() < 0.1`, the total differed from the sum of its
groups. ENUM keys came in alphabetical order.

**Cause.** The aggregate had a default row, the levels were joined before volatile expressions ran, and the order used
the text of the key.

**Fix.** There is no default row, a volatile input is a derived table, and the order uses the key itself.

**Test.** `tests/sql/answers/rollup.test` and `tests/sql/answers/random_values.test`.
