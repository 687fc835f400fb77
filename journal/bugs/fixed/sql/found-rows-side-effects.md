# SQL_CALC_FOUND_ROWS was refused with user-level locks

**Found by** the review of statements that earlier fixes had begun to refuse.

**Symptom.** Such a query first acquired its locks twice, and then got error 1235. With `FOR UPDATE OF`, it
counted the rows of the snapshot.

**Cause.** The count is a second evaluation of the query.

**Fix.** Such a query runs once. Its `LIMIT` stays on the aggregator, and counts the rows that it leaves
out, so all matching rows travel there.

**Test.** `SessionTest.CountingFoundRowsRepeatsNoSideEffect`, `test_locking_read_counts_the_latest_rows`.
