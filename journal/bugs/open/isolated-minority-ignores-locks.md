# An aggregator that is isolated with a pair ignores later locks and account changes (open)

**Found by** the author of the [arbiters of table locks](../../design/lock-expiry-quorum.md).

**Symptom.** The isolated nodes write a table that the other side has locked, and admit an account that it has dropped. `UNLOCK TABLES`
and the account statement name them in a warning.

**Cause.** They get the same messages as after the death of all other nodes, when they must serve. So [no fix is
possible](../../design/lock-expiry-quorum.md#what-is-impossible).

**Tests.** `AMinorityThatWasIsolatedBeforeTheGrantWritesNoLockedTable`, `AMinorityThatRestartsBeforeItsIsolationWritesNoLockedTable` and
`AnIsolatedMinorityRefusesADroppedAccount` of `LockTablesFaultTest` are expected to fail.
