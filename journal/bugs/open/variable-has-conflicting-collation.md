# Some comparisons with a variable get a needless error 1267 (open)

**Found by** the author of the [fix for cut dates](../fixed/sql/variable-of-cut-date.md), and an independent model-run test of that fix.

**Symptom.** MySQL answers the following, and Twinleaf reports an illegal mix of collations:

- On a `utf8mb4_general_ci` connection, a variable is compared with a subquery of `information_schema`, or with a table that was created from it.
- On such a connection, a variable from a system variable or from `NULLIF` of a date is compared with a column of another collation, or an empty text
  that was cut from a date is joined with a character that `latin1` lacks.
- On a connection with the default collation, a variable that was cut from a date is compared with a `utf8mb4_general_ci` column.

**Cause.** MySQL gives these texts `utf8mb3` or `latin1`, which yield to any `utf8mb4` column. Twinleaf follows that only for the origins that
`FindVariableCollation` and `ResolveMetadataCollations` recognize, and cannot know before the evaluation that a text is empty.

**Tests.** The cases of `CONFLICTING_VARIABLES` in `tests/differential/test_open_differences.py` are expected to fail.
