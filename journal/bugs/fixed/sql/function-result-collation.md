# Text that a function creates ignored `collation_connection`

**Found by** an independent model-run test of applications.

**Symptom.** With `utf8mb4_unicode_ci`, `SET @t = UUID()` and `WHERE token = @t` gave error 1267. With `utf8mb4_bin`,
`COUNT(DISTINCT TO_BASE64(b))` merged different values.

**Cause.** Such a result had the default collation.

**Fix.** The binder concatenates an empty literal of the connection's collation, which needs no new function in
programs. Stored definitions keep the default collation, because their keys are encoded in it.

**Cost.** With another collation than the default, each such result is copied once, and a filter or aggregate of a
materialized view that has such a function no longer matches a query's.

**Test.** `tests/sql/answers/connection_collation.test`.
