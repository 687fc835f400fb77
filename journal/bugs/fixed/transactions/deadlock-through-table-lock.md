# A schema job's table lock made a client the victim of a deadlock

**Found by** a model-run review of the table lock.

**Symptom.** Beside long transactions, a change of the primary key gave one of them error 1213.

**Cause.** A transaction inside the table waited for a row of one that queued behind the job.

**Fix.** The job's request is the preferred victim, and is repeated.

**Test.** `PrimaryKeyChangeTest.LongTransactionsOfTwoTablesGetNoError`.
