# DELETE IGNORE counted the rows that a foreign key had kept

**Found by** an independent model-run test of clients.

**Symptom.** With `CLIENT_FOUND_ROWS`, a statement that deleted nothing reported its ignored rows as affected.

**Cause.** A statement without deleted rows counted as an `UPDATE`, which reports the rows that it has found.

**Fix.** The plan says which statement it is.

**Cost.** None.

**Test.** `test_affected_rows_follow_the_found_rows_flag`.
