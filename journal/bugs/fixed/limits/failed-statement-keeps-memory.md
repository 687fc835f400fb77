# A failed large statement kept its memory

**Found by** a model-run review of the code of staged commits.

**Symptom.** Its repetition in the same transaction got error 1197.

**Cause.** The rollback of a statement bypassed the accounting of the branch table.

**Fix.** It goes through that table.

**Test.** `LargeTransactionTest.FailedStatementReleasesTheMemoryOfItsRows`.
