# A variable with a text that was cut from a date got error 1267

**Found by** an independent model-run test of clients and connectors.

**Symptom.** On a `utf8mb4_general_ci` connection, `SET @month = LEFT(NOW(), 7)` gave a variable that could not be compared with a column of the
default collation. So did texts from numbers and from `DATABASE()` or `USER()`. MySQL and release 0.4.0 answer.

**Cause.** Every created text got the connection's collation. In MySQL, these keep `latin1` or `utf8mb3`, which yield to any `utf8mb4` column.

**Fix.** `FindVariableCollation` gives the variable MySQL's collation. It follows functions, `MIN`, `MAX`, subqueries and derived tables.
Expressions keep the connection's collation, because `REPLACE()` and its relatives could put any character into a `latin1` result.

**Cost.** As in MySQL, such a variable gets error 1267 beside a literal that its character set lacks, and one with a system name also beside a
`utf8mb3_unicode_ci` column. Connections with the default collation are unchanged. An empty text that is cut from a date is `latin1` too,
whereas MySQL gives it the connection's collation.

**Test.** `tests/sql/answers/connection_collation.test`.
