# The left side of IN was evaluated for each item

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** `(FLOOR(RAND() * 2), 1) IN ((0, 1), (1, 1))` was false for a quarter of the rows.

**Cause.** The expansion into comparisons copied the operand. A subquery evaluated it for each of its rows.

**Fix.** A volatile operand is computed in a derived table of one row.

**Test.** `tests/sql/answers/random_values.test`.
