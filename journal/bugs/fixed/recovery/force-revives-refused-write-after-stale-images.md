# FORCE silently committed a refused write from stale disk images

**Found by** a review of the [design](../../../design/forced-transactions.md), and reproduced in the simulator only.

**Symptom.** A commit gets error 1213. Later, an operator forces a leaf with a disk image that holds its prepare records.
In two cases, the transaction then commits, and the report does not list it as in doubt.

**Cause.** A transaction with all its prepare records commits unless some node knows of its abort. Both cases lose that fact.

1. No witness stored the withdrawal, and the aggregator returns with a stale disk image from the same boot. Its file
   `withdrawals` lists that boot and lacks the withdrawal, so the aggregator states that none exists.
2. The image is from a crash, and holds records that never reached the partner. The cluster map keeps the log positions of
   only the last eight promotions that a copy has missed. After more, `FORCE` no longer discards those records.

**Why it cannot always stay aborted.** In the first case, every remaining disk has the same bytes as after a run in which
the client got OK, and aborting would lose that acknowledged commit. Waiting for a quorum of witnesses was rejected, because
a lost pair can include two of the three. Storing withdrawals in the cluster map was rejected, because error 1213 would
become 1180 without a master. In the second case, any bounded list of positions has an image that is older than the list.

**Fix.** Both cases are now reported.

1. Only the process that coordinated a transaction states that no withdrawal exists. The cost is that an acknowledged
   transaction with only prepare records is also reported as in doubt if its aggregator has restarted.
2. The map keeps the epoch of the last position that it has forgotten. A forced log that ends before that epoch gets the
   finding `unverified_writes`, and the transactions that commit from its prepare records are listed as in doubt.

A model-run review of that fix found four more ways to lose a position or the finding: a former primary that returns before it
is dropped, a copy that is removed and added again, `FORCE` between diverged copies, and a second `FORCE` during the repair.
Each now gives the finding too. `partition_rules_test.cc` tests those rules; they were not reproduced on a cluster.

**Tests.** `WithdrawnCommitIsAbortedOrReportedWithAStaleCoordinatorImage` and `RefusedCommitIsReportedAfterManyFailovers` in
`tests/simulation/aggregator/forced_transaction_test.cc` were expected failures before the fix.

**Independent check.** A model-run review that had not written this argument found that it holds. The first case needs two stale disk
images at once, and a withdrawal that no witness has stored. Answering 1180 for such a withdrawal would avoid it, but would give unknown
outcomes after ordinary faults, against promise 5. In the second case, discarding the whole tail would cut acknowledged transactions
instead. Both tests now have an expected failure that shows the refused write.
