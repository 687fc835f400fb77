# One row stopped the expiration of its partition

**Found by** an independent model-run test of background jobs.

**Symptom.** `ON DELETE SET NULL` of one expired row got error 1062 in the child, and 1,040 other expired rows stayed.

**Cause.** A batch was bisected only after errors 1451 and 3008. Any other error ended the partition's pass at the same row each time.

**Fix.** Every error that is not transient isolates its row. The leaf logs the error's number.

**Cost.** Each failing row takes up to 20 more transactions in each pass.

**Test.** `BackgroundWriterTest.ARowWhoseActionFailsDoesNotStopTheExpiration`.
