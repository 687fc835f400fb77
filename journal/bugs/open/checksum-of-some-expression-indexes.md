# CHECKSUM TABLE differs from MySQL's for some indexes on expressions (open)

**Found by** the author of [the fix for other checksums](../fixed/replication/checksum-differs-from-mysql.md).

**Symptom.** The checksums of equal rows differ if an index has a text function of `NOT NULL` columns, and MySQL has created the
table without strict mode.

**Cause.** The checksum includes MySQL's hidden column for the expression, and so its nullability. That depends on the `sql_mode`,
which a table does not store. Storing it would be wrong for a migration, because a dump is loaded without strict mode.

**Test.** The case `checksum-without-strict-mode` in `tests/differential/test_open_differences.py` is expected to fail.
