# A filter of information_schema by a variable got error 1267

**Found by** an independent model-run test of clients and connectors.

**Symptom.** `WHERE column_name = @column` failed on a `utf8mb4_general_ci` or `utf8mb4_unicode_ci` connection, also in `SHOW`. MySQL answers.

**Cause.** These columns have the default collation. MySQL's are `utf8mb3`, which yields to a `utf8mb4` variable or column.

**Fix.** If the operands of a comparison conflict, `ResolveMetadataCollations` converts those of `information_schema` to the other collation.
Declaring the columns as `utf8mb3_general_ci` was rejected, because it would change the order of names with `_`.

**Cost.** None is known. The conflict remains for `IN` with a subquery.

**Test.** `tests/sql/answers/connection_collation.test`.
