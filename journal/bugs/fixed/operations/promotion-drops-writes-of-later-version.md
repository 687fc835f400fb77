# PROMOTE STANDBY dropped all writes since the source's FINALIZE UPGRADE

**Found by** an independent model-run test of upgrades and standbys.

**Symptom.** The source had a later cluster version than its standby. The promotion succeeded with 1 of 100 rows, although the archive had all of them.

**Cause.** A standby stops at the last recovery point that it can apply, and a promotion fell back to that point too.

**Fix.** The promotion now fails and names the versions. After `FINALIZE UPGRADE` on the standby, it applies the whole archive.

**Test.** `StandbyTest.PromotionNeedsTheClusterVersionOfTheLastWrites` failed without the fix.
