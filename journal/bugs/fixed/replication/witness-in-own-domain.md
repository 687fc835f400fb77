# A solo leaf chose a witness in its own failure domain

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** With three racks, one failed. When the solo leaves' rack was lost later and the first one returned, 4 of 8 partitions stayed unavailable.

**Cause.** The choice spread the witnesses evenly, so the leaf's own domain counted no more than that of an earlier witness. But a takeover needs all witnesses.

**Fix.** While its partner is down, a leaf avoids its own domain above all. A healthy pair still spreads its witnesses, so that the loss of any one
domain leaves it a quorum. The cost is that a failover can now replace a witness, which then copies the records so far.

**Test.** `WitnessSelectionTest.SoloLeafAvoidsItsOwnDomain` failed without the fix.
