# RESTORE kept a foreign key whose parent had changed

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** A parent column in another database was renamed or retyped after the backup. The restored key then allowed
orphans, refused valid children, or cascaded to the wrong rows, and nothing said so. Commit fbb7d93 has the bug too. A
restored parent had the same effect on existing children.

**Cause.** `CREATE TABLE` and `RENAME TABLE` each compared a key with its parent, and `RESTORE` did not.

**Fix.** The catalog links a key only to a parent that matches, which also covers the keys that earlier releases have
restored. `RESTORE` warns of each mismatch and counts the orphans of keys between databases.
`information_schema.INVALID_CONSTRAINTS` lists a mismatch while it lasts. [The design](../../../design/table-validator.md)
has the alternatives.

**Tests.** `RestoredConstraintTest`, and `test_random_schema_changes.py`, which fails on 0.3.0.
