# INSERT IGNORE dropped a row that references itself

**Found by:** the independent model-run comparison of values with MySQL 8.4.

**Symptom:** `('root', 'ROOT')` was skipped under a case-insensitive foreign key to its own table.

**Cause:** The test for a self-reference compared bytes.

**Fix:** It compares encoded keys.

**Test:** `tests/sql/answers/write_order.test`.
