# An ENUM is text after ROLLUP or MAX (open)

**Found by** the independent model-run test of query rewrites.

**Symptom.** `GROUP BY e WITH ROLLUP HAVING e >= 2` returns no rows. `MAX(e)`, as a column of a derived table, sorts by
name, and in MySQL by number.

**Cause.** `AddLevels` wraps the key in `IF`, whose result is text, and so is that of `MAX`.

**Status.** Open. An attempt made comparisons with numbers read the column itself. It repaired this statement and broke
two others: over an outer join MySQL 8.4 also compares the text, and the rewritten comparison was no longer a boolean in
JSON. No fix was tried for `MAX`.

**Test.** `test_enum_keeps_its_number_after_grouping` in
`tests/differential/test_known_differences.py`, expected to fail.
