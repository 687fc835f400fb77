# A definition beyond some limits of MySQL stops a replica (open)

**Found by** the author of [the fix for other logged statements](../fixed/replication/binary-log-schema-statements.md).

**Symptom.** Twinleaf accepts a table whose `CHAR` columns exceed the 8,126 bytes of an InnoDB row. A MySQL replica stops at its
`CREATE TABLE` with error 1118.

**Cause.** `binlog/mysql_definition.h` adapts only the limit of 65,535 bytes, the index of `AUTO_INCREMENT` and constraint names.

**Test.** `test_replica_accepts_a_row_beyond_the_limit_of_innodb` in `tests/cluster/binary_log/test_mysql_replica.py` is expected
to fail.
