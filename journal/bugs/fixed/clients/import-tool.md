# mysqlimport got error 1238

**Found by** the independent model-run test of clients and connectors.

**Symptom.** It could load no file.

**Cause.** It assigns `character_set_database`, which was read-only.

**Fix.** The value lasts until the next `USE`, and is the default character set of `LOAD DATA`.

**Test.** `SystemVariableTest.DatabaseCharacterSetLastsUntilTheNextUse`.
