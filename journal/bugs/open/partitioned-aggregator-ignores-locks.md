# A partitioned aggregator ignores table locks and account changes (open)

**Symptom.** An aggregator that is partitioned from a lock's holder together with a serving leaf can write to that leaf
despite the lock. The holder gets error 1152 only once it reaches that leaf again, so an earlier `UNLOCK TABLES` succeeds.
An aggregator that is partitioned from the master together with a serving pair also keeps accepting dropped accounts.

**Cause.** [Table locks](../../../docs/internals/table-locks.md#failures) are leases, which expire on both nodes. The holder
cannot distinguish the partition from the death of those nodes, which a lock must survive. An aggregator authenticates
clients with its own copy of the catalog, so that it can serve without a master.

**Fix.** None was tried. Failing `UNLOCK TABLES` or logins while those nodes are unreachable would cost availability.

**Tests.** `UnlockReportsAWriteOnALeafThatIsStillUnreachable` and `APartitionedAggregatorRefusesADroppedAccount` are expected failures.
