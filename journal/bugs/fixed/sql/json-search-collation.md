# JSON_SEARCH ignored the collation of its pattern

**Found by** the independent model-run test of values and writes.

**Symptom.** A case-insensitive column with `red` did not find `"Red"`. `JSON_VALUE` equalled text with trailing spaces.

**Cause.** Both used `utf8mb4_bin`.

**Fix.** The pattern's collation applies unless it is a literal's, and `JSON_VALUE` has `utf8mb4_0900_bin`.

**Test.** `tests/sql/answers/json_functions.test`.
