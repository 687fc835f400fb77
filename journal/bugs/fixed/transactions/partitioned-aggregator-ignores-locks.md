# A partitioned aggregator ignored table locks and account changes

**Symptom.** An aggregator that was partitioned from a lock's holder together with a serving leaf could write to that leaf
despite the lock, and `UNLOCK TABLES` succeeded. An open session of a dropped account could keep reading from a leaf that knew
of the drop, if its aggregator reached no master, voter or join address.

**Cause.** Both nodes forgot the lock when their leases expired, whereas the holder kept it with the other nodes. An aggregator
asked leaves for a newer map only at a login.

**Fix.** A node retains a lock until [a quorum agrees that it has expired](../../../design/lock-expiry-quorum.md). An aggregator
without a master and a majority of the voters polls all nodes for a newer map. Nodes that cannot have learned of a lock or an
account change are named in a warning; the design entry shows why nothing more is possible.

**Tests.** In `LockTablesFaultTest`, these failed without the fix: `NodesThatOnlyTheHolderCannotReachRetainTheLock`,
`AMinorityRetainsTheLockAndServesOtherTables`, `AnUnreachableLeafFencesAnAggregatorThatHasMissedTheGrant`,
`AHolderWithHalfOfThePartitionsLosesItsLockToTheMajority`, `UnlockFailsIfTheLockHasReachedNeitherARunningLeafNorAnAggregator`,
`UnlockNamesAMinorityThatWasIsolatedBeforeTheGrant` and `AnOpenSessionLosesADroppedAccountThatOnlyALeafKnows`.
`AccountChangesNameAnIsolatedAggregatorUntilItConfirmsThem` checks the report of account statements.
