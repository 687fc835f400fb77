# A key change lost the index entries of a row whose old key was updated

**Found by** the model test of the repair after `FORCE`, in 9 of 4,000 seeds. It needs no fault.

**Symptom.** After `ALTER TABLE ... DROP PRIMARY KEY, ADD PRIMARY KEY`, a secondary index missed rows, and a unique one
accepted duplicates.

**Cause.** The backfill goes in the order of the old primary key, so an `UPDATE` of that key can move a row behind it.
The writer then normally adds the entries itself. But the new entries no longer hold the old key, so it saw no change.

**Fix.** An update that relocates a row also writes its entries in all indexes that a key change is building.

**Test.** `UnfinishedChangeTest.ARowThatMovesBehindAKeyChangeGetsItsIndexEntries`.
