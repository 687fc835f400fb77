# A cancelled TRUNCATE kept its writers waiting

**Found by** an independent model-run test of the [queue behind replaced tables](overlapping-writers-starve-drop.md).

**Symptom.** After `KILL QUERY` or `CANCEL SCHEMA JOB`, the queued writers still waited for twice the duration of an earlier
transaction: 15 s after one of 8 s, with no upper limit.

**Cause.** The job did not notice a cancellation while it waited for its table lock. That wait had been short before.

**Fix.** The job checks every 0.2 s whether it has changed or its node is no longer the master, and then withdraws the request.

**Cost.** None.

**Test.** `CutoverTest.ACancelledTruncationDelaysNoWriter`.
