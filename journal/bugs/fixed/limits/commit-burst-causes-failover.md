# A burst of wide commits caused failovers

**Found by** the independent model-run test of the core.

**Symptom.** 2,000 clients committed transactions of 160 partitions at once, without a fault. Both leaves were declared
stalled, no commit succeeded, 951 got error 1180, and the table was unreadable for 46 s.

**Cause.** A leaf thread prepared the whole burst in one turn of its loop. After 1 s, each prepared branch started a resolution
of its own, and those queries took half of the leaf's time.

**Fix.** A branch waits for up to 10 s while its coordinator answers pings. That alone ended the failovers, but 1,235 commits
got error 1213. So a commit also waits before its first request while a link has 2,048 prepares in flight. A limit for the whole
aggregator would let a failed leaf delay the commits of others.

All 2,000 then committed within 3 s in two runs. In a third, whose leaf threads got a fifth of a core, 1,697 got error 1213, without a failover, until
the leaves [limited their prepares in flight](commits-refused-at-fiber-limit.md) too.

**Cost.** If only the link between an aggregator and one participant fails, the transaction's rows can stay locked for about 3 s
instead of 1 s.

**Tests.** `FailureTest.LeavesDoNotResolveASlowCommitOfACoordinatorThatAnswers` and
`FailureTest.BurstOfCommitsReachesTheLeavesInPortions`.
