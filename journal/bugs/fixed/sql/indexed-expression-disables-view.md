# An index on an expression disabled a materialized view

**Found by** an independent model-run test of generated columns and indexes on expressions.

**Symptom.** After `ADD KEY ((LOWER(status)))`, a view with `WHERE LOWER(status) = 'paid'` served no query.

**Cause.** The binder had replaced the expression by a hidden column, which the view lacks.

**Fix.** The query keeps its original conditions, and the view planner tries them if no view matches the others.

**Cost.** The fallback of such a plan does not use that index.

**Test.** `tests/sql/plans/indexed_expressions.test`.
