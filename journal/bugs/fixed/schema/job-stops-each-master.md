# A schema job could stop one master after another

**Found by** the independent model-run test of limits.

**Symptom.** A new check over a large JSON document exhausted the memory of each aggregator in turn, 31 times in 20 s.

**Cause.** The [function's memory](../limits/function-memory.md) was not bounded, and nothing limited the attempts of a stored
job.

**Fix.** A new master counts its takeover in the job before it processes rows, and each checkpoint resets the count. The
fifth rolls the job back with error 1317. A step that can no longer be rolled back is still repeated without a limit.

The first version counted every takeover. An independent model-run test of it showed that a rolling restart then rolled
back a job that only waited for an open transaction.

**Tests.** `JobTakeoverTest`, `MasterLossTest.JobThatWaitsForATransactionOutlastsManyMasters`.
