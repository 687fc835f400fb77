# A table lock needs most of its arbiters to continue or to end (open)

**Found by** the author of the [arbiters of table locks](../../design/lock-expiry-quorum.md#costs).

**Symptom.** If the holder dies with half of the arbiters, the tables stay locked. A holder that loses another aggregator and most
arbiters gets error 1152.

**Cause.** Neither side can tell those failures from a network partition in which the other side has the quorum.

**Tests.** `RemovalOfTheHolderEndsALockWithoutAQuorumOfArbiters` and `AHolderKeepsItsLockIfMostArbitersFail` of `LockTablesFaultTest`
each have an assertion that is expected to fail.
