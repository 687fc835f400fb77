# A channel stopped at harmless types and statements

**Found by** an independent model-run test that compared channels of 0.4.0 with those of the next release.

**Symptom.** A channel stopped at a column of another kind that keeps the values, such as `DATETIME` for `DATE`, and at an
ignored `CREATE PROCEDURE` whose body has `DROP PARTITION`. As in 0.4.0, it also stopped at a cascade of an InnoDB table with the
expression `engine = 'memory'`.

**Cause.** The list of exact conversions was incomplete, and the other two checks searched the whole statement for words.

**Fix.** The list also has `DATE` to `DATETIME`, `YEAR` and `BIT` to numbers, integers to `BIT` and `DOUBLE`, numbers and JSON to
text, and UTF-8 text to bytes. A value for a text column is searched as a text. Only `ALTER TABLE` can remove a partition, and a
statement with an XID is one of InnoDB.

**Cost.** None.

**Tests.** `test_columns_of_another_kind_that_keep_the_values_are_accepted`, `test_ignored_procedure_can_mention_partitions` and
`test_column_named_engine_does_not_remove_foreign_keys`.
