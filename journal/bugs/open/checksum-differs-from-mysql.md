# CHECKSUM TABLE differs from MySQL's for equal rows (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The checksums of equal rows differ if the table has an index on an expression, or `ROW_FORMAT = DYNAMIC` and only
columns of a fixed size.

**Cause,** from reading the code. `TableChecksum` skips hidden columns, whereas MySQL includes those of expressions. It also
ignores the row format, on which MySQL's bytes for `NULL` flags depend.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.
