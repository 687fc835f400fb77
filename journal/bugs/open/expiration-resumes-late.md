# Row expiration pauses for longer than it must (open)

**Found by** the authors of the fixes for [the master's links](../fixed/schema/job-hangs-on-master-link.md) and for
[interrupted loads](../fixed/schema/expiration-during-interrupted-load.md).

**Symptom.** The rows of a serving leaf do not expire while the master cannot reach it. If an aggregator stops within about 10 s of the end of
a dump's load, the table's rows do not expire for a week.

**Cause.** The master starts every batch through its own links, and hands its role over only for a job. It learns of the end of a load only
with a delay, so that load looks interrupted.

**Tests.** `RowExpirationTest.RowsExpireWhileTheMasterCannotReachTheirLeaf` and
`ExpirationHoldTest.RowsExpireAfterACompleteLoadWhoseAggregatorStopsAtOnce` are expected to fail.
