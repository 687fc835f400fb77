# A DELETE with a join needed no SELECT on its target

**Found by** an independent model-run test of the fixes of accounts. No release has this bug.

**Symptom.** `DELETE t FROM t, o WHERE o.id = 1` ran without `SELECT` on `t`. MySQL gives error 1142. It revealed no column.

**Cause.** The [exemption of unread targets](write-needs-unread-select.md) also applied to this form.

**Fix.** It no longer does.

**Test.** `test_data_statements_need_the_privileges_of_mysql` failed with its new statement.
