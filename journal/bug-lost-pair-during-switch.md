# A pair that is lost during the switch to a new key or sequence blocks the table

**Found by** a model-run review of the [fix of the double lock](bug-key-change-double-lock.md).

**Symptom.** Statements that lock rows by a new primary key, or generate a lowered AUTO_INCREMENT value, get error 1213
on the healthy pairs too, until the pair returns.

**Cause.** They first fence the previous version in all partitions.

**Fix.** **Open.** The lost pair may still serve an aggregator with the old definition, so skipping it would allow two
locks of one row, or a repeated id. The version now lasts only for its fence and for the query of the highest id; a pass
over the rows gets a version of its own.

**Test.** `test_table_takes_inserts_if_a_pair_is_lost_while_its_sequence_is_replaced`, which is expected to fail, and
`SchemaJobTest.NoPassOverTheRowsProlongsTheSwitchToANewKey`.
