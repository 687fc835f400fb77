# CHECKSUM TABLE differs from MySQL's for some indexes on expressions (open)

**Found by** the author of [the fix for other checksums](../fixed/replication/checksum-differs-from-mysql.md).

**Symptom.** The checksums of equal rows differ if an index has `BIT_LENGTH()`, `FIELD()` or `TIME_TO_SEC()`. They also differ if
it has a text function of `NOT NULL` columns, and MySQL has created the table without strict mode.

**Cause.** The checksum includes MySQL's hidden column for the expression. `GetIntegerPrecision` knows the sizes of only the usual
functions, and a table does not store the `sql_mode` on which that column's nullability depends.

**Tests.** The cases `checksum-with-rare-integer-function` and `checksum-without-strict-mode`
in `tests/differential/test_open_differences.py` are expected to fail.
