# An unused part of a view listed the columns of a hidden table

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** `CREATE VIEW v AS WITH c AS (SELECT * FROM hidden) SELECT 1` succeeded, and `SHOW CREATE VIEW` listed the columns.

**Cause.** The binder, which checks visibility, skips unused common tables and windows. `ViewQualifier` expands their stars nevertheless.

**Fix.** The qualifier checks the visibility of each table that it looks up.

**Cost.** Such a view needs some privilege on the tables of its unused parts.

**Test.** `PrivilegeTest.UnusedPartOfAViewListsNoHiddenColumn` failed without the fix.
