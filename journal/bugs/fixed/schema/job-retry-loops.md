# Some retry loops of jobs had no end, and one ended too early

**Found by** the independent model-run tests of the operator's tools and of large volumes, and a review of every loop
in `src/ddl`.

**Symptom.** Without a master, `KILL QUERY` did not end a backup or a load. A job failed with error 1041 or 1197 if
other statements filled the memory budget for a moment.

**Cause.** The owner of a job waited for a master without checking for an interrupt. If the start of its job had an
unknown outcome, the statement ended and the job kept waiting for it. The master repeated any error of a fence or of a
catalog change for ever, but no shortage of memory.

**Fix.** A statement that gives up leaves the rollback to a background fiber. The master repeats both kinds of error for
15 s and then rolls the job back, or stores the cause if the job can only finish. The other loops wait for a partition,
a transaction or a version conflict, and end with the job's cancellation.

**Tests.** `JobTerminationTest`.
