# A load that waits for an election could have started again in the middle of its file

**Found by** a model-run review of the fixes of recovery and schema changes.

**Symptom.** None was seen. Such a load would have returned OK without its first lines.

**Cause.** The load repeated its job after any error 1290, also if it had consumed batches.

**Fix.** It repeats the job only before the first batch. No later step returns that error today: they wait, or return
1213 or 1180.

**Test.** `JobTerminationTest.ALargeLoadStoresEachLineOnceIfTheMasterIsKilled` kills the master before the job and in
the middle of the file. For the reason above, it cannot fail for lack of this guard alone.
