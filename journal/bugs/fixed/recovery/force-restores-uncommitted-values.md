# FORCE restored a moved row with values that were never committed

**Found by** the independent model-run test of the fixes to recovery.

**Symptom.** A transaction moved a row to a partition that was later forced, and then changed it again. The repair restored
the row with the values between the two statements.

**Cause.** The [key change record](force-loses-moved-rows.md) has the row as of the move. The second statement runs on the
target's leaf alone, which cannot update the record in the source partition.

**Fix.** The aggregator remembers the moves of a transaction. If the transaction writes to their table again, it reads the
moved rows before the commit and rewrites the records that differ. A statement that changes its own moved row, as an upsert
can, does so at once.

Reading the target key was not enough. A leaf can move the row again within its partition, which looks like a deletion.
So a second move leaves a record that points to the next key, and the source partition gets the row under its last key.

**Cost.** Two more round trips before such a commit for a few rows, and a third if a row has changed. A row that moves again
within 24 hours writes one more small record. Other transactions pay nothing.

**Test.** `test_moved_rows_return_with_committed_values`, `MovedRowsReturnAsTheirTransactionHasCommittedThem` and
`RowThatOneStatementMovesAndChangesReturnsWithItsLastValues`.
