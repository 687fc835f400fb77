# A promotion cancelled an upgrade job for good

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** If the source was lost during `UPGRADE GENERATED VALUES`, the promoted cluster kept that table's wrong values.

**Cause.** The promotion rolls running jobs back, and the rollback of an upgrade job records that it must not start again.

**Fix.** The promotion omits that record, as the postponement of such a job does.

**Test.** `StandbyTest.PromotionRepeatsAnUpgradeJobThatItHasRolledBack`.
