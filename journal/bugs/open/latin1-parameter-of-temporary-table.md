# A latin1 parameter changes in a temporary table's BLOB (open)

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** On a `latin1` connection, the byte E9 becomes C3A9 as a parameter for a `BLOB` of a temporary table. For another
table, the statement is refused.

**Cause,** from reading the code. `RefuseBinaryColumns` reads the plan's `table_uses`, which omit temporary tables.

**Test.** No test shows this bug yet.
