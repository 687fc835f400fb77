# A repeated statement had its side effects twice

**Found by** the independent model-run test of schema changes and loads, and that of clients and connectors and that of
transactions.

**Symptom.** `@n := @n + 1` stored 50,001 for 1, and a lock stayed held after RELEASE_LOCK.

**Cause.** The loops that repeat a statement, after a stale plan, a load, a deadlock or a used AUTO_INCREMENT value,
undid only its writes.

**Fix.** The session records what an attempt does to user variables, LAST_INSERT_ID() and user-level locks, and each
loop undoes it. A release cannot be undone, so that statement gets error 1213.

**Test.** `ConcurrentSchemaChangeTest.AReplannedStatement*`, and
`SessionTest.AnInsertThatRestartsForAUsedIdAssignsVariablesOnce`.
