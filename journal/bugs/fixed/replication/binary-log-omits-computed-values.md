# The binary log omitted the values that a schema change computes

**Found by** a review of the design of the binary log.

**Symptom.** After `ALTER TABLE` adds an `AUTO_INCREMENT` column, or a column with a default such as `(UUID())`, a replica has
other values in the existing rows. The same holds for such a statement that a channel receives from MySQL.

**Cause.** The job fills the column while it is hidden, and changes of hidden columns have no events. The replica runs the
statement and computes its own values.

**Fix.** For a numbered column, the log truncates the table, alters it, and replays the job's commits. A row counts as absent
until it has a number, so the reader needs no memory for that. Updates in place were rejected: the replica's own numbers would
collide with the new ones in a unique key.

The same replay cannot serve a random default, which may be NULL. That statement now gets error 1674 while the binary log
is on. A channel from MySQL cannot know the source's numbers, as a MySQL replica cannot; the migration guide says so.

**Tests.** `test_added_column_with_computed_values` was an expected failure, and now also writes during the job.
`test_added_column_with_a_random_default_is_refused` follows the advice of the error message.
