# FORCE can commit a refused write from stale disk images (open)

**Found by** a review of the [design](../../design/forced-transactions.md), and reproduced in the simulator only.

**Symptom.** A commit gets error 1213. Later, an operator forces a leaf with a disk image that holds its prepare records.
In two cases, the transaction then commits, and the report does not list it as in doubt.

**Cause.** A transaction with all its prepare records commits unless some node knows of its abort. Both cases lose that fact.

1. No witness stored the withdrawal, and the aggregator returns with a stale disk image from the same boot. Its file
   `withdrawals` lists that boot and lacks the withdrawal, so the aggregator states that none exists.
2. The image is from a crash, and holds records that never reached the partner. The cluster map keeps the log positions of
   only the last eight promotions that a copy has missed. After more, `FORCE` no longer discards those records.

**What was tried.** The stored withdrawals and the eight log positions fixed the
[simpler cases](../fixed/recovery/force-revives-withdrawn-commit.md). Waiting for a quorum of witnesses was rejected, because
a lost pair can include two of the three. Storing withdrawals in the cluster map was rejected, because error 1213 would
become 1180 without a master. No fix of the second case was tried; a longer list would only raise the limit.

**Tests.** `tests/simulation/aggregator/forced_transaction_test.cc` has an expected failure for each case.

1. `WithdrawnCommitStaysAbortedWithAStaleCoordinatorImage`: both refused updates commit. They stay aborted if the
   witnesses are reachable.
2. `RefusedCommitStaysAbortedAfterManyFailovers`: all nine refused rows exist after ten later failovers. After two,
   `CommitThatASuccessorHasRefusedStaysAborted` finds none.
