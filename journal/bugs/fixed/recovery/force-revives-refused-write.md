# FORCE committed a write that had got error 1213

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** The client had repeated the payment, which then existed twice.

**Cause.** The promoted former primary committed its whole tail, including records that its successor never had.

**Fix.** The map records where the successor began, and the promoted copy cuts its tail there.

**Test.** `RestartTest.ForceDoesNotCommitAWriteThatWasRefused`.
