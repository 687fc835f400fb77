# A new child table got orphans

**Found by** independent model-run tests of schema jobs and of the interactions of features.

**Symptom.** A `DELETE` of parents waited for a row lock. Meanwhile `CREATE TABLE` added the first child, and clients inserted
children of those parents. All statements succeeded.

**Cause.** The child accepted rows before the parent's former version, whose writers check no child, was fenced. `RESTORE`
and `ADD FOREIGN KEY` under `foreign_key_checks = 0` did the same.

**Fix.** A step that makes an existing parent enforce another key is a [cutover](replacement-overtakes-writers.md). The writers
of the child wait for the parent's fence.

**Cost.** A write to the new table waits while its `CREATE TABLE` does, and gets error 1213 while a pair is lost.

**Test.** `NewChildTest.ADeletionThatWaitsForALockLeavesNoOrphan` and `CutoverTest.AWriterOfTheParentDoesNotWaitForItself`.
