# A condition ran before its variable was assigned

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** The tree walk `FIND_IN_SET(parent, @path) AND LENGTH(@path := ...)` over a join returned no row.

**Cause.** A read of a variable is not volatile, so its condition moved below the join.

**Fix.** In a statement that assigns variables, such conditions stay above the join, in their written order.

**Test.** `tests/sql/answers/user_variables.test`.
