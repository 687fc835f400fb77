# Lowering AUTO_INCREMENT blocked all writes to the table

**Found by** the independent model-run test of schema changes and loads, and the check of client histories.

**Symptom.** Writes waited for 50 s behind one open transaction, and without an end if the master died.

**Cause.** The job stored a read-only state in the catalog, which only a master could remove.

**Fix.** The new sequence is published under the table lock. As [with a new key](key-change-double-lock.md), each
SQL thread fences the old version and reads the highest value itself before it generates an id.

**Test.** `SequenceRestartTest.InsertsContinueWithDistinctIdsIfTheMasterDies`.
