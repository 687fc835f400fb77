# Writes of several rows of 5 MB exceed the memory of a small leaf (open)

**Found by** a model-run probe of the byte limits of batches, and repeated by an independent model-run test.

**Symptom.** With 128 MiB and one thread for each leaf, and a table that has a global unique index and rows of 5 MB:

- An `UPDATE` of the unique column in 12 rows gets error 1041: its request to a leaf needs 20 MB, and 15 MB of the budget of 32 MiB are
  in use. No other client runs. The statement is rolled back, and an `UPDATE` of one row succeeds.
- A `DELETE` of 30 rows succeeds, but takes a leaf to between 102% and 128% of its limit.

Both also happened before batches had a byte limit.

**Cause.** It has not been established, and no fix has been tried. The 15 MB are three rows, also in a larger table. So the statement
probably waits in `CallAssembler::ReceiveCall` for memory that its own transaction holds.

**Tests.** `test_update_of_several_large_rows_fits_in_the_budget` and `test_deletion_of_large_rows_keeps_the_leaves_within_their_limit`
are expected to fail.
