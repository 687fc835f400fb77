# A default read a cast of the input instead of the stored value

**Found by** the independent model-run test of values and writes.

**Symptom.** `DEFAULT (CONCAT(country, '/', status))` stored `DE/2` for an ENUM given as 2. The valid input `'2.00'` for
an INT got error 1292.

**Cause.** The planner substituted a `CAST` for the column.

**Fix.** It substitutes the assignment to that column.

**Test.** `tests/sql/answers/dependent_values.test`.
