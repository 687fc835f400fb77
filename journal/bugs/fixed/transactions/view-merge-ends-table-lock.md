# The merge of a materialized view ended a table lock

**Found by** an independent model-run test of background jobs.

**Symptom.** After its link to one leaf had been down, the holder of `LOCK TABLES ... READ` got error 1152, although no client had written.

**Cause.** The leaf reported its own merges of the view's log as writes of the table by a thread that did not enforce the lock.

**Fix.** A merge changes nothing that a query returns, so its program says so (`ChangesVisibleRows()`) and the report omits it.

**Cost.** None.

**Test.** `BackgroundWriterTest.AViewMergeEndsNoLock`.
