# Table definitions and the variables of loads use the default collation (open)

**Found by** the [fix of the collation of other results](../fixed/sql/default-collation-of-some-results.md), which left these two.

**Symptom.** In a database with `utf8mb4_bin`, `LOAD DATA ... (@v) SET is_equal = @v = 'oak'` stores 1 for the field `Oak`, and MySQL
stores 0. In a generated column, the result of `HEX()` does not equal itself with a trailing space, although it does in MySQL.

**Cause.** Both texts have `utf8mb4_0900_ai_ci`. MySQL gives the variable the database's collation, and the function `utf8mb3_general_ci`.
The stored keys of existing definitions are encoded in the default collation.

**Tests.** The two tests of collations in `tests/differential/test_open_definitions.py` are expected to fail.
