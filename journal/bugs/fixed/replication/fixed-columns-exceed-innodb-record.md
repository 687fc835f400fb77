# A table with many CHAR or BINARY columns stopped a replica

**Found by** the author of [the fix for other logged statements](binary-log-schema-statements.md).

**Symptom.** A MySQL replica stopped with error 1118 at a table whose columns of fixed size exceed the 8,126 bytes of an InnoDB record.

**Cause.** The log adapted only the limit of 65,535 bytes.

**Fix.** The first such columns are logged as `VARCHAR(256)` or `VARBINARY(256)`, which InnoDB can store outside the record.

**Cost.** The replica has other types. [Other definitions](../../open/definition-exceeds-limits-of-replica.md) still stop it.

**Tests.** `test_record_is_adapted_only_beyond_the_limit_of_innodb` and `test_adapted_record_keeps_its_padding`.
