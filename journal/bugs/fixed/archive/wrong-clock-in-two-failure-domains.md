# One wrong clock changed the archive's end in a cluster with two failure domains

**Found by** an independent model-run test of the fixes of the log archive, before their release.

**Symptom.** The clock of one leaf in a cluster of two zones was an hour behind. `SHOW LOG ARCHIVE` then listed an empty range.

**Cause.** [Each failure domain counts as one clock](../control-plane/new-master-confirms-own-clock.md), and the master reported a median
only of three or more. So the leaf wrote its own wall time into its close records.

**Fix.** The master also reports its time if the median of the only other domain agrees with it. Two domains that disagree still have
no median, because nothing shows which one is right.

**Cost.** None.

**Test.** `RestoreMomentTest.ClockOfOneLeafIsWrongInAClusterWithTwoFailureDomains`.
