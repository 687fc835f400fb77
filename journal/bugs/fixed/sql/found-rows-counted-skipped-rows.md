# SQL_CALC_FOUND_ROWS counted the rows that SKIP LOCKED skips

**Found by** a review of the documented differences from MySQL.

**Symptom.** `FOUND_ROWS()` included the rows that other transactions had locked.

**Cause.** The count came from a second run of the query, without its locking clause.

**Fix.** Such a query runs once, and reads past its `LIMIT`.

**Cost.** As in MySQL, it then locks all rows that it counts.

**Test.** `test_found_rows_omit_the_skipped_rows` in `tests/cluster/transactions/test_locking.py`.
