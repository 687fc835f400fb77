# Commits were refused or stuck at the fiber limit

**Found by** the independent model-run test of the core, and a model-run review of the [fiber limit](fiber-limit.md).

**Symptom.** Of 4,000 simultaneous commits on leaves of 16 threads, 3,914 got error 1213. On an aggregator at its limit, a lock
holder's `COMMIT` queued behind the statements that waited for its locks, and `KILL` did not end a queued command.

**Cause.** Each request to prepare took a fiber at once, or was refused. The aggregator had one queue for all commands.

**Fix.** A leaf thread queues such requests beyond 256, or beyond 512 branches. Their branches stay open meanwhile, so to the commit
protocol this is a delay of the network. An aggregator thread has four queues, each of which can always run one command: logins,
commands that wait for no lock, other commands of lock holders, and the rest. `KILL` moves a command to the second.

At a load average of 100 on 32 cores, the queue alone let 3 of the 4,000 commit: each sync brought so much work to one turn of the
loop that the leaves seemed stalled. Limiting the prepares of a turn did not help either (0 and 22). With the limit on those in flight, all
committed in 3.7 s. An independent model-run test of the fix showed that commits which wait for a row's previous writer could take all
256 slots while another pair was frozen, so they now run outside them (`EarlyLockReleaseWithOnePrepareSlotTest`).

**Tests.** `FiberLimitTest.LeafPreparesABurstOfCommitsInPortions`, `CommitsQueueAtTheLimitOfTheProcess`, `QueuedCommitsOfALostAggregatorAreAllOrNothing` and
`HeavyStatementTest.LockHolderAndKillPassTheCommandsThatWaitForAFiber`.
