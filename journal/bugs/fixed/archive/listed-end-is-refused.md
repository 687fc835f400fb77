# The end of the archive could not be restored while the cluster clock ran

**Found by** an independent model-run test of the fixes of the log archive, before their release.

**Symptom.** With frequent REPEATABLE READ transactions, `RESTORE ... UNTIL` refused the `End` of `SHOW LOG ARCHIVE` in 8 of 12 attempts,
with the error that the archive ends at that same time. No clock was wrong.

**Cause.** `End` had become [the wall time of the last close record](restore-until-after-clock-step.md). Under the cluster clock, the
timestamps of each leaf lag by another amount, so the timestamp of that moment could be above the record's.

**Fix.** A range ends at the lower of the record's wall time and timestamp. The restore no longer lowers its timestamp to that of the record.

**Cost.** `End` is earlier by the lag of the timestamps, which is usually below 50 ms.

**Test.** `RestoreMomentTest.ListedEndIsRestorableWhileTheClusterClockRuns`.
