# A snapshot failed on a healthy partition while another leaf was down

**Found by:** the fault checker, in `promotion-master-freeze-600ms`.

**Symptom:** One REPEATABLE READ read of healthy partitions, among 19,130 operations, got error 1213 after
0.57 s: "the transaction's snapshot is not available".

**Cause:** A snapshot that lacks a leaf also lacks its clock. If a row was prepared at the pin and then
committed above the snapshot's timestamp, its leaf could not tell whether that commit was acknowledged before the
snapshot began, with a timestamp of the missing leaf. A statement starts again, but a transaction got the
error. Scripted tests show this; that the recorded failure had the same cause is inferred.

**Fix:** Both rounds name the missing partitions. The first is repeated if more turn out to be missing.

| The prepared transaction | Why a commit above the timestamp is later than the snapshot |
|---|---|
| Has no missing participant | The snapshot has the clocks of all earlier votes. Every participant now gets the list, up to 64 |
| Has one | The pin asks the coordinator for its clock, which covers its earlier decisions. The anchor cannot have decided unless it has counted the vote here |

Waiting for all outcomes at the pin was rejected on paper: every snapshot would wait for the failover.

**Limit:** The error remains if the transaction's aggregator is silent too, and the commit is above the timestamp. For that, the
missing leaf's clock must have been ahead, or it must have voted after the pin. The survivors get the same messages in both cases. In the
first, the commit may have been acknowledged before the snapshot began, so hiding it is wrong. Showing it is wrong if the snapshot lacks
a write that preceded it, as it can in the second. Only waiting at the pin avoids that choice, and the wait has no bound if the pair is lost.

**Cost:** One more round for a snapshot that meets a failure. A silent coordinator delays snapshots once, by 150 ms.

**Tests:** `PartialSnapshotTest` and `MissingClockTest`, whose `LaterVoteOfTheMissingLeafNeedsNoCoordinator` is expected to fail.
