# A column of an enclosing query counted as not grouped

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** A correlated subquery beside an aggregate got error 1140.

**Cause.** Both sides of each equality were taken to vary within a group, also a column of the enclosing query.

**Fix.** Only the columns of the query's own tables vary.

**Test.** `tests/sql/answers/outer_columns_in_groups.test`.
