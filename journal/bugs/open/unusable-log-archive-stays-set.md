# An unusable log archive stays set if its aggregator fails (open)

**Found by** an independent model-run test of the log archive.

**Symptom.** `SET GLOBAL log_archive` named a location that the leaves could not write, and its aggregator was killed during the 20 s
in which the statement waits. The client lost its connection, and the new value stayed. Nothing was archived until the operator set the
former value again. That began a new activation, so `RESTORE ... UNTIL LATEST` of an earlier backup ended at the failed statement.

**Cause.** The session activates the archive, waits for the leaves, and restores the former activation. No other node knows that one.

**What could be done.** The catalog could keep the former activation and a deadline until the session confirms the new one, and the
master could restore it. That changes a stored format, and has not been tried.

**Test.** `PointInTimeRestoreTest.UnusableArchiveIsRevertedAlthoughItsAggregatorFails` is expected to fail.
