# One leaf's failure gave error 1180 after a long lock wait

**Found by** the independent model-run test of recovery and overload.

**Symptom.** An autocommit `UPDATE` had waited 125 s for a lock when its primary died. Its outcome was reported as
unknown.

**Cause.** The new primary compared the expiry of its stored outcomes with the start of the statement, which was the
only known lower bound of the commit timestamp.

**Fix.** Every 5 s the leaf sends a newer bound for each autocommit write that is still running.

**Test.** `LongLockWaitTest`.
