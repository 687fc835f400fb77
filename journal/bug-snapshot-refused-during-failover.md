# Open: a snapshot fails on a healthy partition while another leaf is down

**Found by:** the fault checker, in `promotion-master-freeze-600ms`.

**Symptom:** One REPEATABLE READ read of healthy partitions, among 19,130 operations, got error 1213 after
0.57 s: "the transaction's snapshot is not available".

**Cause:** A snapshot that lacks a leaf also lacks its clock. If a row was prepared at the pin and then
commits above the snapshot's timestamp, its leaf cannot tell whether that commit was acknowledged before the
snapshot began, with a timestamp of the missing leaf. A statement starts again, but a transaction gets the
error. A scripted test shows this; that the recorded failure had the same cause is inferred.

**Fix:** None has been attempted. On paper, the anchor could report whether all participants are in the
snapshot, in which case the commit is certainly later.

**Test:** `PartialSnapshotTest.FailedLeafCausesNoErrorOnOtherPartitions` is expected to fail.
