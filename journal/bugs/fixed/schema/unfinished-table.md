# The table of an unfinished CREATE TABLE ... SELECT stayed

**Found by** the independent model-run test of large data volumes.

**Symptom.** A restored backup had a table `#create_...`. The death of the statement's aggregator left such a table
too.

**Cause.** The statement filled an ordinary table under that name, and no job owned it meanwhile.

**Fix.** A backup omits these tables. A job owns the table until the rename replaces that job, and its rollback drops the
table. `DROP DATABASE` therefore waits for the statement.

**Tests.** `test_backup_omits_a_table_that_is_still_being_created`, `test_killed_aggregator_leaves_no_unfinished_table`
and `JobTerminationTest.ATableThatNoMasterCouldRenameIsDropped`.
