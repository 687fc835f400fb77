# A write needed SELECT on a target of which it read no column

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** `UPDATE t SET v = (SELECT MAX(v) FROM o)` got error 1142 without `SELECT` on `t`. MySQL runs it.

**Cause.** The privilege was waived only for a statement without joins and subqueries.

**Fix.** It is waived for each target that occurs once, and of which no condition, order, assignment or lateral source reads a
column.

**Test.** `test_data_statements_need_the_privileges_of_mysql` failed with its new statements.
