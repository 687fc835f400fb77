# FORCE can restore a moved row with values that were never committed (open)

**Found by** the independent model-run test of the fixes to recovery.

**Symptom.** A transaction moved a row to a partition that was later forced, and then changed it again. The repair restored
the row with the values between the two statements.

**Cause.** The [lineage entry](force-loses-moved-rows.md) has the row as of the move. The second statement runs on the
target's leaf alone, which cannot update the entry in the source partition.

**No fix has been tried.** The aggregator would have to read each moved row again at the commit.

**Test.** The expected failure `test_moved_rows_return_with_committed_values`.
