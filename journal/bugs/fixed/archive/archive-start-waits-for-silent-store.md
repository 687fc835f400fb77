# Starting the log archive waited 81 s for a silent store

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** With an endpoint that accepts connections and never answers, `SET GLOBAL log_archive` failed after 81 s instead of 20 s.

**Cause.** The statement marked the location without a deadline.

**Fix.** It waits for 20 s. That has no cost.

**Test.** `ArchiveGapTest.StartFailsAfterTwentySecondsIfTheStorageDoesNotAnswer`.
