# A standby could not be promoted without its recovery point

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** `PROMOTE STANDBY` failed for good after a pair of the source had been down for longer than the expiry period. It
also failed, although the status showed no error, after the storage had lost the point that has the whole catalog.

**Cause.** Expiry deleted the last point, and ignored the base that a point builds on. Nothing read that base before a
promotion.

**Fix.** Expiry keeps the last point that all partitions have reached, and its base. The source reads its base every ten points,
and writes a new one if it is lost. `SHOW STANDBY STATUS` reports an unreadable catalog.

An independent model-run test found that the first version of the fix stopped the expiry of a standby's own archive, if that had
a point from before `START STANDBY`. A standby records no points, so it keeps none.

**Cost.** Objects stay for up to ten minutes longer, and nothing expires while a partition has no archived log.

**Tests.** `StandbyTest.LastRecoveryPointOutlastsTheExpiryPeriod`, `StandbyTest.LostRecoveryPointIsReportedAndReplaced` and
`StandbyTest.ArchiveThatBeganBeforeTheStandbyExpires`.
