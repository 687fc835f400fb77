# One damaged block ended the binary log

**Found by** an independent model-run test of the storage engine.

**Symptom.** A row's block was damaged on its primary between an `UPDATE` and its `COMMIT`. The commit succeeded, but every
reader got error 1236, "lacks the old value of a row", from then on.

**Cause.** `AppendBeforeImage` read the old row when the commit was certain, and omitted it after a read error.

**Fix.** A branch keeps the value that it reads when it locks the row. A commit that is logged in parts waits after a read
error, for up to 10 s, so that the other copy takes over and logs the rows.

**Cost.** With a binary log, a transaction keeps up to 8 MiB of old rows on each leaf thread, within the memory budget. A read
error still [ends the log](../../open/binary-log-cannot-skip-a-gap.md) where a small commit has no kept value, or a large one no
other copy.

**Tests.** `test_block_that_is_damaged_before_the_commit_keeps_its_image`.
