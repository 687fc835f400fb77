# The table of an unfinished CREATE TABLE ... SELECT stays (partly open)

**Found by** the independent model-run test of large data volumes.

**Symptom.** A restored backup had a table `#create_...`. The death of the statement's aggregator leaves such a table
too.

**Cause.** The statement fills an ordinary table under that name, and no job owns it meanwhile.

**Fix.** A backup omits these tables.

**Open.** Nothing removes the table of a dead aggregator. That needs a job which owns the table while it is filled, as
`RESTORE` has. Not attempted.

**Tests.** `test_backup_omits_a_table_that_is_still_being_created`; `test_killed_aggregator_leaves_no_unfinished_table`
is expected to fail.
