# A default evaluated the inserted expression again

**Found by** an independent model-run test of reports and data transformations.

**Symptom.** `DEFAULT (agent)` differed from `agent` for a random subquery, a reassigned variable, and a NULL that `IGNORE` replaced.

**Cause.** The planner copied a column's expression into each value that read the column.

**Fix.** Values read the converted row, which is filled in the statement's order. So a default can also read a column with `UUID()`, which
was refused.

**Cost.** None is known.

**Test.** `tests/sql/answers/stored_values.test`.
