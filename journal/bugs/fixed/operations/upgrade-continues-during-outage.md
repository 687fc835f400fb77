# The upgrade of collations filled the disk of a leaf whose partner had failed

**Found by** the independent model-run test of the fixes of recovery and upgrades.

**Symptom.** The survivor exited for lack of space, although no client wrote.

**Cause.** The copies were checked only at the start of the job. It went on, and the leaf kept its log for the partner.

**Fix.** The master rolls such a job back when a copy becomes unavailable, and starts it again later. That loses its
progress. A paused job would have kept its table from backups during the outage.

**Test.** `StoredDefinitionTest.AnUpgradeIsPostponedIfALeafFails`.
