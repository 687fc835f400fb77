# After USE, two drivers wrote to the previous database

**Found by** the independent model-run test of clients and connectors.

**Symptom.** MariaDB's Java and Node drivers reused a statement that they had prepared in the previous database.

**Cause.** They key their caches by the database that the server reports, and `CLIENT_SESSION_TRACK` was not offered.

**Fix.** OK messages report the database and the variables of `session_track_system_variables`. Drivers that see the
capability rely on both.

**Test.** `PreparedStatementTest.UseReportsTheNewDatabase`.
