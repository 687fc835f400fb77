# JDBC read a computed TINYINT as a Boolean

**Found by** the independent model-run test of clients and the protocol.

**Symptom.** `MAX()`, `COALESCE()` and `UNION` of a `TINYINT(1)` with the value 5 gave `true`.

**Cause.** The result kept the display length 1.

**Fix.** Merged types drop it, as in MySQL.

**Test.** `test_only_a_plain_column_has_the_length_of_a_boolean`.
