# Table definitions and the variables of loads used the default collation

**Found by** the [fix of the collation of other results](default-collation-of-some-results.md), which left these two.

**Symptom.** In a database with `utf8mb4_bin`, `LOAD DATA ... (@v) SET is_equal = @v = 'oak'` stored 1 for `Oak`. In a generated column, the
result of `HEX()` did not equal itself with a trailing space.

**Cause.** MySQL gives the variable the database's collation, and the function `utf8mb3_general_ci`.

**Fix.** The variable has the collation of the current database, if that is one of `utf8mb4` and the load names no character set. The
collation of a function matters only if it is compared with other such results, so those comparisons use `_general_ci`. The results
themselves keep the default collation, in which stored keys are encoded. `_general_ci` was [a mistake](definition-takes-emojis-as-equal.md).

**Cost.** None.

**Test.** `tests/differential/test_definitions.py`.
