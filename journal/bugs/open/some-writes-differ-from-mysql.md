# Some writes store other values than MySQL, or report other counts (open)

**Found by** independent model-run tests of the fixes for upserts and for [copied `BIT` values](../fixed/sql/bit-copied-as-bytes.md).

**Symptom.** A `TEXT` or `BLOB` gets the bytes of a function or subquery of the type `BIT`,
where MySQL stores digits. The message of `INSERT IGNORE` counts a row that violates a check in `Records` and `Duplicates`, and MySQL's does not.

**Cause.** The assignment knows only the type of its source, and the message only the number of rows that
were not inserted.

**Tests.** The case `bit-function-in-text-column` and `test_ignored_check_violation_is_no_duplicate` in
`tests/differential/test_open_differences.py` are expected to fail.
