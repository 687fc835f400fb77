# Names of user variables ignored only the case of ASCII letters

**Found by** the independent model-run test of clients.

**Symptom.** After `SET @Код = 5`, `@код` was NULL.

**Cause.** The parser converted only ASCII.

**Fix.** It converts all letters.

**Test.** `tests/sql/answers/user_variables.test`.
