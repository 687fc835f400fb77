# ALTER TABLE with RENAME TO can fail after its other clauses took effect (open)

**Found by** an independent model-run test of feature interactions.

**Symptom.** If another statement takes the new name meanwhile, `ALTER TABLE t DROP COLUMN c, RENAME TO x` gets error 1050, but
the column is gone.

**Cause,** from reading the code. The statement is two jobs, and the first does not reserve the name.

**Test.** `test_change_with_a_taken_new_name_has_no_effect` in `tests/cluster/schema/test_schema_changes.py` is expected to
fail.
