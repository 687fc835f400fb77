# A dump included the table that CREATE TABLE ... SELECT fills

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A `mysqldump` during `CREATE TABLE ... SELECT` had the table `#create_HEX`, and its reload left that table behind.

**Cause.** The virtual tables listed that name, which is also valid for a user's table.

**Fix.** They omit such a table while a job locks it. One that an earlier dump has left behind stays listed. That has no cost.

**Test.** `test_backup_omits_a_table_that_is_still_being_created` and `test_table_with_the_name_of_an_unfinished_one_is_listed`.
