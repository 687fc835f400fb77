# One damaged block ends the binary log (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** A row's block was damaged on its primary between an `UPDATE` and its `COMMIT`. The commit succeeded and the copy
was rebuilt, but every reader got error 1236, "lacks the old value of a row", from then on.

**Cause,** from reading the code. `AppendBeforeImage` reports a read error and returns, so both leaves log the record without
the image. It runs when the commit is certain, so a fix must read the image when the row is locked.

**Test.** No test shows this bug yet.
