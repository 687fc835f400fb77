# CHECKSUM TABLE differed from MySQL's for equal rows

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The checksums of equal rows differ if the table has an index on an expression, or `ROW_FORMAT = DYNAMIC` and only
columns of a fixed size.

**Cause.** `TableChecksum` skips hidden columns, whereas MySQL includes those of expressions. It also
ignores the row format, on which MySQL's bytes for `NULL` flags depend.

**Fix.** The record ends with the indexed expressions, each with the type that `CREATE TABLE ... SELECT` would give it in
MySQL. Twinleaf computes all integers as `BIGINT`, so `GetIntegerPrecision` repeats MySQL's rules for the usual operators and
functions, and takes any other one as `BIGINT`. From cluster version 6 on, a table stores `ROW_FORMAT = DYNAMIC`, and dumps and the binary log have that option.

**Limits.** The checksum can still differ for an expression with a rarer integer function, and for a text function of `NOT NULL`
columns in a table that MySQL has created without strict mode.

**Cost.** The checksums of such tables differ from those of release 0.4.0. An existing table needs
`ALTER TABLE ... ROW_FORMAT = DYNAMIC` to get the option.

**Test.** `test_checksums_with_expression_indexes_and_row_formats_equal_those_of_mysql`.
