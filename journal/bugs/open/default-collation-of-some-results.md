# Some text results ignore the connection's collation (open)

**Found by** a review of the [fix for other functions](../fixed/sql/function-result-collation.md).

**Symptom.** Text that a view, an index expression, a window function, `DATE_ADD` or `DAYNAME` creates has the default
collation. So do the field variables of `LOAD DATA`, which have the database's collation in MySQL. A comparison with a column of
another collation can then get error 1267, or another result than in MySQL.

**Cause,** from reading the code. The binder gives the connection's collation only to the results of some calls. Stored
definitions keep the default, because their keys are encoded in it.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.
