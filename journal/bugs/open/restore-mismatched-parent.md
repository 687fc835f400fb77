# RESTORE keeps a foreign key whose parent has changed

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** A parent column in another database was renamed or retyped after the backup. The restored key then allowed
orphans, refused valid children, or cascaded to the wrong rows. Commit fbb7d93 has the bug too.

**Cause,** from reading the code. `Restorer::Plan` does not call `ValidateReference`, as `CREATE TABLE` does.

**Open.** No fix was tried. A refusal alone would make such a backup unusable.

**Test.** None yet.
