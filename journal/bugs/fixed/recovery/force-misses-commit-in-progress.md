# The report of `FORCE` omitted a large commit that the survivors were still applying

**Found by** an independent model-run test of client histories with large transactions.

**Symptom.** Half of a transaction's 120,000 rows remained, and the complete report listed none.

**Cause.** Such a branch logs its commit record after its rows, and the scan reached the end of the log before that.

**Fix.** A primary starts the scan only after the decided branches of the lost interval have ended.

**Test.** `ForcedLargeCommitTest.CommitIsListedWhileTheSurvivorsStillApplyIt`.
