# RESTORE and LOAD DATA lost rows and index entries

**Found by** the independent model-run test of backup and restore.

**Symptom.** `RESTORE` reported 84,000 rows and stored 63,761, with some indexes empty. `LOAD DATA` lost a last row of
14 MiB.

**Cause.** A commit of over 8 MiB is staged, and is acknowledged before its writes reach the row store. The load's
marker overtook such a batch of runs, the merge read the row store, and the ingestion deleted the late blocks.

**Fix.** `BuildRuns` first sends a fence, which waits for all staged commits, also on a new primary. Each copy reports
how many entries it has merged, and the statement fails unless the sum equals what was stored. That costs one more log
record in each partition. The other readers were checked: backups and index builds read through the engine, which sees
staged commits; DROP and TRUNCATE delete after a fence; refills and checksums take the staged parts with the rows.

**Test.** `test_load_keeps_a_large_last_row` and `test_restore_keeps_a_large_row` in tests/cluster/limits/test_large_rows.py,
and `IngestionTest.ReportsOnlyTheEntriesThatItHasMerged`.
