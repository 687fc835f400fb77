# RENAME TABLE created materialized views without a privilege

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** A table that moved to another database took its materialized views along, to names on which the account had no privilege.

**Cause.** The authorization considered only the names in the statement.

**Fix.** The authorization follows each table through the renames of the statement, and checks `CREATE VIEW` for each view that moves.

**Cost.** Such a rename needs `CREATE VIEW` on the new names of the views.

**Test.** `PrivilegeTest.RenameNeedsCreateViewForTheMaterializedViewsThatMove` failed without the fix.
