# A large commit delays the readers of the log (open)

**Found by** the author of the [spilled transactions](../../design/spilled-transactions.md#what-remains).

**Symptom.** The binary log and the archive show no later commit of a partition until all rows of a large one are applied.

**Cause.** Readers take those rows from the applied parts, so the closed timestamp waits for the last part.

**Test.** `LargeCommitTest.LaterCommitIsClosedWhileTheRowsOfALargeOneAreApplied` is expected to fail.
