# A variable with `UUID()` conflicted with a column of the default collation

**Found by** an independent model-run review of the fix for [function results](function-result-collation.md). No release had this bug.

**Symptom.** On a connection with `utf8mb4_unicode_ci` or `utf8mb4_general_ci`, `SET @t = UUID()` and `WHERE token = @t` gave error 1267
for a `utf8mb4_0900_ai_ci` column. So did `DATABASE()`, `USER()` and `VERSION()`.

**Cause.** These functions got the collation of the connection. In MySQL they are `utf8mb3`, which any `utf8mb4` column prevails over.

**Fix.** On such a connection `UUID()` is `utf8mb3`, and the names of the system keep the default collation.

**Cost.** None.

**Test.** `tests/sql/answers/connection_collation.test`.
