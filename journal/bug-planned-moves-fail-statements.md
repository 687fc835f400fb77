# Planned moves failed fan-outs and transactions (partly open)

**Found by** the fault scenario `rebalance` on 240 nodes.

**Symptom.** A fan-out got error 1213 after 5 s. Transactions that were open for 2 s were rolled back.

**Causes and fixes.** There were four.

| Cause | Fix |
|---|---|
| A statement added up its waits for successive moves | Each move has its own timeout |
| A drain rolled back whatever was open after 2 s | It waits for the open transactions before it holds back new ones, and starts again if one outlasts it |
| A primary resumed after 1 s, and a slow master completed the move later | It waits 3 s while the master answers |
| Overlapping transactions of 4 s never left the partition empty, as an independent model-run test of these fixes showed | After 60 s, new transactions wait until the open ones have ended or are 8 s old. The refusals say so, and restart the aggregator's timeout |

**Cost.** An idle transaction delays a move by up to 60 s, and is then rolled back, so that it cannot prevent the move.
The last wait can delay a partition's new transactions by 9 s. A stopping leaf still waits only about 2 s.

**Open.** Transactions of over 8 s that overlap for 60 s are still rolled back. A longer wait would stop the partition's
writes for longer than a failover may, and a move that never ends could not restore a pair. Moving open transactions
with their locks and waiters would avoid both. Not attempted.
`OverlappingTransactionTest.PlannedMoveSparesThoseOfTwentySeconds` expects that failure.

**Tests.** `FailureTest.PlannedMove*`, `OverlappingTransactionTest`, `FailureTest.StatementWaitsAsLongAsAMoveHoldsItBack`,
`FailureTest.EachMoveOfAPartitionHasItsOwnRetryTimeout`, `FailoverTest.LateHandOverOfASlowMasterAbandonsNoWrite`.
