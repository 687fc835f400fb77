# A deposed master's repair reverted later writes

**Found by** the independent model-run test of the operator's tools.

**Symptom.** A master was paused during the repair after `FORCE`. Its successor ended the repair, and a client updated all
rows. When the first master resumed, 6,144 of them got their old values back.

**Cause.** It checked its role against its own old map, and wrote the rows of an earlier scan. Its report of progress could
also have opened a table.

**Fix.** A batch sends its writes, has the voters confirm the master while it holds those locks, and only then commits.
That costs one round to the voters for each batch that writes. Only the master's reports count.

**Test.** `DeposedMasterRevertsNoWriteWhenItResumesItsRepair` and `OnlyTheMasterOpensATable` of `ForcedRecoveryTest`.
