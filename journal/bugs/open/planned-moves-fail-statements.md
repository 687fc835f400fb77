# Planned moves failed fan-outs and transactions

**Found by** the fault scenario `rebalance` on 240 nodes, and independent model-run tests of the first fixes.

**Symptom.** A fan-out got error 1213 after 5 s. Transactions that were open for 2 s were rolled back.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A statement added up its waits for successive moves | Each move has its own timeout |
| A drain rolled back whatever was open after 2 s, and in a first fix after 60 s | It waits for the open transactions before it holds back new ones, and starts again as often as one outlasts it |
| A primary resumed after 1 s, and a slow master completed the move later | It waits 3 s while the master answers |
| Overlapping transactions of 4 s never left the partition empty | Once a minute, new transactions wait until the open ones have ended or are 8 s old. The refusals say so, and restart the aggregator's timeout |
| A cancelled move, as after its target's failure, restarted the primary | A primary that has not yet stopped writing just admits new transactions again |
| A stopping leaf waited 2 s for transactions and snapshots | It waits 45 s for the first and 60 s for the second. No spare replaces it while it runs |
| With those waits, a partner that was stopped 10 s later exited first, with the only copy | The first leaf then stops waiting, and the partner waits for its restart |

**Cost.** An idle transaction, or overlapping ones of over 8 s, delay a move for as long as they last. The target is in sync by then,
so the partition has two copies. A longer hold would end that, but would stop the partition's writes for longer than a failover may.
A leaf that waits for snapshots has already left its pair, which has one copy for up to 60 s more.

**Limit.** A stopping leaf must exit, so transactions that outlast those waits get error 1213, and so can overlapping
ones of over 8 s. `DETACH LEAF` beforehand spares all
that write. Moving open transactions with their locks and waiters was not attempted.

**Tests.** `PlannedMoveTest`, `FailureTest.PlannedMove*`, `OverlappingTransactionTest`, `FailureTest.StatementWaitsAsLongAsAMoveHoldsItBack`,
`FailureTest.EachMoveOfAPartitionHasItsOwnRetryTimeout`, `FailoverTest.LateHandOverOfASlowMasterAbandonsNoWrite`.
`PlannedMoveTest.TransactionOutlastsTheStopOfItsLeaf` and `PlannedMoveTest.IdleTransactionDoesNotDelayADetachment` are expected to fail.
