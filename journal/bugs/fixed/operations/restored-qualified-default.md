# A restored default named its former database

**Found by** the independent model-run test of the operator's tools.

**Symptom.** After a backup with `DEFAULT (db.t.a + 1)` was restored under another name, an INSERT got error 1054.

**Cause.** Earlier releases stored the qualifiers, and only a rename removed them.

**Fix.** RESTORE removes them too.

**Test.** `StoredDefinitionTest.AQualifiedDefaultIsRestoredUnderAnotherName`.
