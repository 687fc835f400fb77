# PROMOTE STANDBY fails with an error that has ended (open)

**Found by** an independent model-run test of the log archive.

**Symptom.** After an outage of the storage or a restart of a standby's leaf, and during a round of over 20 s, the statement
gets error 1030 with the old failure. A later attempt succeeds.

**Cause,** from reading the code. `StandbyController::RecordStatus` clears the error only at the end of a round, and
`WaitForPromotion` gives up after 20 s of it.

**Test.** No test shows this bug yet.
