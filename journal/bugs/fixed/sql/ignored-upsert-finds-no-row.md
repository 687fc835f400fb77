# An upsert whose update was ignored reported no found row

**Found by** an independent model-run test of clients.

**Symptom.** With `CLIENT_FOUND_ROWS`, `INSERT IGNORE ... ON DUPLICATE KEY UPDATE` reported 0 rows if the update violated a constraint.
MySQL reports 1. The `Duplicates` of its message differed too.

**Cause.** One counter had both the ignored insertions and the ignored updates.

**Fix.** An ignored update counts as an unchanged row. With `IGNORE`, the duplicates are the rows that were not written.

**Cost.** None.

**Test.** `test_affected_rows_follow_the_found_rows_flag`.
