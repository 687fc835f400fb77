# A blocked cluster command never returned while any table changed

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** An idle transaction blocked `REMOVE LEAF`, while another client truncated an unrelated table every 20 s. The
command had not returned after 140 s. Without the `TRUNCATE`, it warns after 61 s.

**Cause.** `WaitUntilSettled` takes every new version of the cluster map for progress.

**Fix.** Only a change of a partition is progress, and during the repair after `FORCE` any change.

**Test.** `ClusterCommandTest.BlockedRemovalWarnsWhileTheCatalogChanges` failed without the fix.
