# Rows expired during a load that copied or renamed its table

**Found by** an independent model-run test of the [fix for finished loads](finished-load-stops-expiration.md).

**Symptom.** A connection with `foreign_key_checks = 0` filled a parent with a TTL, and was lost before it had created the children.
The parent's rows were deleted within a minute if the table came from `CREATE TABLE ... LIKE` or `CREATE TABLE ... SELECT`, or if the
connection had renamed it within a second of its creation.

**Cause.** Only a statement with the option `TTL` paused its table, and `LIKE` copies that option. Since that fix, only an insertion marked
a load as unfinished. The pause kept the former name, which the master follows only if it has seen the table under that name.

**Fix.** `LIKE` pauses the copy of a table with a TTL, and `CREATE TABLE ... SELECT` counts as an insertion. If such a connection renames
a paused table, it also pauses the new name, and marks it if the former name is marked.

**Cost.** These tables now have the pauses and holds of any other table of a load.

**Test.** `ExpirationHoldTest.AnInterruptedLoadKeepsParentsOfACopiedOrRenamedTable`.
