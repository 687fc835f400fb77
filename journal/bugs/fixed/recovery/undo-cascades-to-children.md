# An undo statement deleted the children of a parent whose key had changed

**Found by** an independent model-run test of client histories and forced recoveries.

**Symptom.** A cut transaction had changed a parent's key. Its undo statements inserted the old parent and deleted the new one, and
`ON DELETE CASCADE` deleted all children. No statement failed.

**Cause.** The log already has the effects of the cascades, and each stored key is reversed by itself. So the statements are right only
without foreign key actions.

**Fix.** The statements of parents and children have the hint `SET_VAR(foreign_key_checks = 0)`. Their order within a transaction then
causes no error 1451 or 1452 either.

**Cost.** Undoing the insertion of a parent leaves its later children as orphans, where it used to delete them or fail.

**Test.** `UndoStatementTest.ReversalOfAParentsKeyChangeKeepsItsChildren` failed without the fix.
