# An ALTER TABLE outlived its GET_LOCK

**Found by** the independent model-run test of clients and connectors.

**Symptom.** The holder's aggregator was killed, and the schema changed under the next holder.

**Cause.** The master runs a job without regard to the connection that started it.

**Fix.** A job stores the names of its connection's locks, which count as held while it runs. The master refuses a
catalog change that was made with a map from before its aggregator's failure.

**Test.** `UserLockTest.NextHolderSeesTheSchemaChangeOfAFailedAggregator`.
