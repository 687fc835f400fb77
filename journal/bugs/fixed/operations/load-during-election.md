# A large load got error 1197 during an election

**Found by** the fault scenario `bulk-load`, with six aggregators and six leaves.

**Symptom.** A load failed with the transaction limit, which does not apply to large files.

**Cause.** Its job could not start without a master, so it ran as one transaction at once.

**Fix.** It waits up to 10 s for an automatic election. If the transaction is then too large, the error is 1290.

**Test.** `JobTerminationTest.ALargeLoadWaitsForAnElection`.
