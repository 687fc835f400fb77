# A write with error 1180 committed under the next GET_LOCK holder

**Found by** the independent model-run check of client histories.

**Symptom.** The next holder read 0, and then 1.

**Cause.** The lock ended with the connection, while the request still waited at a paused leaf.

**Fix.** The thread reports the claim until its commits are decided, and a master has answered. So such a lock is
unavailable as long as the pair is.

**Test.** `UserLockTest.LockOutlastsItsConnection*` and `ReleaseTakesEffectOnceACommitIsDecided`.
