# FORCE commits a transaction that got error 1213

**Found by** the independent model-run test of client histories.

**Symptom.** A leaf died with all prepare records of a transaction, and its failover took over 2 s, so the client got
1213. Later its partner was lost, and `REMOVE LEAF ... FORCE` committed 6 such transactions. Commit fbb7d93 has the bug
too.

**Cause,** from reading the code. Only the partner recorded that the votes were withdrawn. `RecoverBranches` takes the
votes of the forced copy as valid.

**Fix.** Before the client gets 1213, the aggregator stores the withdrawal on its own disk and on the witnesses of the
anchor. After `FORCE`, [the master asks all nodes](../../../design/forced-transactions.md) before it commits a transaction on
its prepare records alone.

**Test.** `ForcedTransactionTest.WithdrawnCommitStaysAborted`, and the fault scenario `force-revived-commit`, in which
release 0.3.0 revived 11 commits.
