# Rows expired under `LOCK TABLES`

**Found by** an independent model-run test of background jobs.

**Symptom.** With the link between the holder and one leaf down, a table under `LOCK TABLES ... READ` shrank from 400 to 307 rows.

**Cause.** Only its own leaf's fence stopped a job thread, and that leaf had not heard of the lock.

**Fix.** The master registers each slice with its SQL thread's `StatementGate`, with the tables of a `DELETE`. It starts no slice under a
conflicting lock, and cancels one that a lock waits for.

**Cost.** A lock can wait about half a second for a running slice.

**Test.** `BackgroundWriterTest.NoRowExpiresUnderALockThatALeafHasMissed`.
