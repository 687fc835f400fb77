# The ids of a large `INSERT ... SELECT` were not consecutive

**Found by** an independent model-run test of transactions, locks and foreign keys.

**Symptom.** Rows of another connection got ids within the range of a statement that inserted more than 16 MiB.

**Cause.** Each batch of rows generated its own values.

**Fix.** The first batch of a run of rows without ids reserves the values of the whole run. Values that `IGNORE` leaves
unused go to the next batch.

**Cost.** One bit for each row.

**Test.** `tests/simulation/aggregator/large_insert_test.cc`.
