# Hints and session settings differed from MySQL

**Found by** the independent model-run tests of clients and connectors.

**Symptom.** `SET CHARACTER SET` acted as `SET NAMES`. `SET` and `DO` ignored `SET_VAR` hints, and a parenthesized query
its timeout hint. The first of two hints won, not the inner one. `session_track_system_variables` refused NULL. Three
were regressions of other fixes, with error 1235: a hint in a view's definition, a hint of `sql_safe_updates`, and
mysql2's `changeUser()` after `SET NAMES latin1`.

A refused write ended `SET TRANSACTION READ ONLY`, and `SET NAMES` changed the collation of earlier prepared statements.
A schema change had the access mode of the transaction that it commits.

**Cause.** Each was a missing case. Once character sets are tracked, mysql2 sends the lowest id of latin1, which is a
German collation.

**Fix.** Each follows MySQL, except that this id means `latin1_swedish_ci`, and only on a latin1 connection. With the
hint of `sql_safe_updates`, an `UPDATE` or `DELETE` without a key range or a `LIMIT` gets error 1175.

**Test.** `SystemVariableTest`, `CharacterSetTest`, `TransactionControlTest` and `test_node`.
