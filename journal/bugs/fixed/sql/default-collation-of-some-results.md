# Some text results ignored the connection's collation

**Found by** a review of the [fix for other functions](../sql/function-result-collation.md).

**Symptom.** Text that a view, an index expression, a window function, `DATE_ADD` or `DAYNAME` creates has the default
collation. So do the field variables of `LOAD DATA`, which have the database's collation in MySQL. A comparison with a column of
another collation can then get error 1267, or another result than in MySQL.

**Cause.** The binder gave the connection's collation only to the results of some calls, and to none in a view.

**Fix.** Window functions and views get it too. In a view, MySQL takes the reader's collation, and fails with error 1267 if the
view's literals have another. Twinleaf then keeps the default collation inside the view, which yields to that of the literals. A
text that also stands for a number or a time must stay recognizable to the leaves, so it gets the collation only where it is used
as a text: as a result of the statement, in a variable, and in `COLLATION()`. The definitions of tables and materialized views
keep the default, because their keys are encoded in it. The field variables of `LOAD DATA` are unchanged.

**Cost.** None measured.

**Test.** `tests/sql/answers/connection_collation.test`.
