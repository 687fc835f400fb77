# RESTORE ... UNTIL restores another moment after a step of a wall clock (open)

**Found by** an independent model-run test of the log archive.

**Symptom.** The restore gives no warning in any of these cases:

- One leaf's clock was an hour ahead for 2 s after the backup. For that hour, a restore lacks every commit since the step.
- With such a step before the backup, a restore includes commits long after the moment.
- All clocks stepped 0.8 s ahead while the cluster clock ran. A restore included a `DELETE` from 0.3 s after the moment.

**Cause,** from reading the code. `SummarizeLog`, `LocateRestorePoint` and `AdjustRestorePoint` compare commit timestamps with
wall times, and `CreateTimestamp` spreads one clock's lead to all nodes. `SHOW LOG ARCHIVE` and `log_archive_lag_seconds`
compare the two as well. So does the lease of a pin: a restoring node that is over 5 minutes behind has its pin ignored, and its
restore can fail.

**Test.** No test shows this bug yet.
