# UNLOCK TABLES did not commit

**Found by** the independent model-run test of clients and connectors.

**Symptom.** With autocommit off, a dump lost its last table.

**Cause.** `LOCK TABLES ... WRITE` left no state. A failed `LOCK TABLES` and `SET autocommit = 1, autocommit = 0` did
not commit either.

**Fix.** The session records the mode of its table locks. `LOCK TABLES` commits before it resolves names, and `SET`
looks at each assignment.

**Test.** `TransactionControlTest.CommitsImplicitlyAsMysqlDoes`.
