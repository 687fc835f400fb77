# A large LOAD DATA read the table that a temporary table hides

**Found by** an independent model-run test of applications and their files.

**Symptom.** A subquery in `SET` read the permanent table of that name, or got error 1146.

**Cause.** The job planned with its own catalog, which lacks the session's temporary tables.

**Fix.** They are added to it. With `IGNORE` or `REPLACE`, a temporary table counts as a table that `SET` reads, so the file is loaded as
one transaction.

**Cost.** One copy of the catalog for each job.

**Test.** `LoadDataTest.ASubqueryReadsTheTemporaryTableThatHidesAnother`.
