# A dump includes the table that CREATE TABLE ... SELECT fills (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A `mysqldump` during `CREATE TABLE ... SELECT` has the table `#create_HEX`, and its reload leaves that table behind.

**Cause.** The virtual tables list that name, which is also valid for a user's table. The internal names of a restore
[are hidden](../fixed/schema/restored-table-is-listed-and-writable.md).

**Test.** No test shows this bug yet.
