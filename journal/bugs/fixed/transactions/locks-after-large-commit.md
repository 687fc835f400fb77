# NOWAIT met the locks of a large transaction after its COMMIT

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** After an update of 600,000 rows, `NOWAIT` gave error 3572 and `SKIP LOCKED` left out rows.

**Cause:** Large branches apply their outcome one after the other, and such a read waited only 0.5 s for them.

**Fix:** It waits up to the lock wait timeout for a holder whose outcome is known.

**Test:** `NoWaitTest.OutlastsTheApplicationOfALargeAcknowledgedCommit`.
