# After `COMMIT AND CHAIN`, a summary locked no source row

**Found by** an independent model-run test of transactions, locks and foreign keys.

**Symptom.** Three reservations of two seats were committed.

**Cause.** The chain passed its isolation level on as if the client had assigned it, and an assigned READ COMMITTED
turns the locks of a summary off. `ROLLBACK AND CHAIN` and `RunAtomically` did the same.

**Fix.** They keep whether the level was assigned, and `SET transaction_isolation = DEFAULT` clears that for the
session.

**Cost.** None.

**Test.** `tests/simulation/aggregator/statement_lock_test.cc`.
