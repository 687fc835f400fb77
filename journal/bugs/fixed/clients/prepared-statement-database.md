# A prepared TRUNCATE ran in another database

**Found by** the independent model-run test of clients and connectors.

**Symptom.** After `USE`, a prepared `TRUNCATE`, `DROP`, `ALTER` or `SET` used the new database, and so did
`DATABASE()`.

**Cause.** Only the planner of the four data statements got the database of the preparation.

**Fix.** The session has a database for the running statement, which every reader of the current database gets.

**Test.** `PreparedStatementTest.RunsInTheDatabaseOfItsPreparation`.
