# Idle transactions got short ones refused, and their rollback stalled leaves

**Found by** the fault checker's `heavy-idle-transactions` on two leaves, and by profiles of the loop iterations over 20 ms.

| Symptom | Cause | Fix |
|---|---|---|
| Transfers of other clients got error 1197 | Transactions of 1 MB were short in each partition, and used the reserve. Refused ones kept 30 KB of locks each | Half of the reserve is for those that are short on the whole shard. A first statement that gets 1197 releases its locks |
| 600 closed connections held each leaf for 50 to 90 ms, several times in a row | All small branches ended in one turn. Below 256 MiB, each freed page is a system call | Rollbacks beyond one turn's size are queued |
| `heavy-locking-reads` had gaps of 0.2 to 0.4 s | Its inserts of 3 MiB per leaf were copied to new pages and applied in one turn | Below 256 MiB, commits are staged from 2 MiB, in parts of 512 KiB |

On six leaves of a busy machine, the longest iteration now takes about 30 ms of CPU time, and `heavy-locking-reads` has gaps of
0.11 to 0.16 s. `heavy-idle-transactions` had 0.13 to 0.41 s. In the worst run, writes were slow throughout, without long iterations.
On 32 leaves, its longest iteration fell from 95 ms to under 20 ms, with gaps of 0.18 and 0.22 s.

**Failed attempt.** Keeping freed pages for 20 to 100 ms, with a purging thread, shortened the iterations too. But it raised the
peak memory from 68% to 87% of the limit.

**Test.** `LargeTransactionTest.TransactionsOfManySmallBranchesLeaveRoomForShortOnes` and
`SimultaneousRollbacksEndInSeveralTurns`. Only the scenario shows the third.
