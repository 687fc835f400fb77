# Planned moves failed fan-outs and transactions (partly open)

**Found by** the fault scenario `rebalance` on 240 nodes.

**Symptom.** A fan-out got error 1213 after 5 s. Transactions that were open for 2 s were rolled back.

**Causes and fixes.** There were three.

| Cause | Fix |
|---|---|
| A statement added up its waits for successive moves | Each move has its own timeout |
| A drain rolled back whatever was open after 2 s | It waits for the open transactions before it holds back new ones, and starts again if one outlasts it |
| A primary resumed after 1 s, and a slow master completed the move later | It waits 3 s while the master answers |

**Cost.** An idle transaction delays a move by up to 60 s, and is then rolled back, so that it cannot prevent the move.
A stopping leaf still waits only about 2 s.

**Open.** An independent model-run test of the fix showed that overlapping transactions of 4 s never leave the partition
empty, so those that are open after 60 s roll back. A drain holds back new transactions for only about 1 s. Holding them
for as long as the open ones last would stop the partition's writes, and time them out after 5 s. Not attempted.
`FailureTest.PlannedMoveSparesOverlappingTransactions` expects that failure.

**Tests.** `FailureTest.PlannedMove*`, `FailureTest.EachMoveOfAPartitionHasItsOwnRetryTimeout`,
`FailoverTest.LateHandOverOfASlowMasterAbandonsNoWrite`.
