# A definition beyond some limits of MySQL stops a replica (open)

**Found by** the author of [the fix for other logged statements](../fixed/replication/binary-log-schema-statements.md).

**Symptom.** Twinleaf accepts a table with 200 `TEXT` columns, whose references alone exceed the 8,126 bytes of an InnoDB row. A MySQL replica stops at its
`CREATE TABLE` with error 1118.

**Cause.** `binlog/mysql_definition.h` can only give columns other types, and InnoDB has no smaller one for these.

**Test.** `test_replica_accepts_more_text_columns_than_innodb` in `tests/cluster/binary_log/test_mysql_replica.py` is expected
to fail.
