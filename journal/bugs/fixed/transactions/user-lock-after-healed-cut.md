# GET_LOCK failed for 11 s after a network cut had healed

**Found by** the independent model-run check of client histories.

**Symptom.** All aggregators were online, but a free lock gave error 1213.

**Cause.** The link to an aggregator that had missed a request stayed in TCP's backoff.

**Fix.** A link that misses a reply is closed.

**Test.** `UserLockTest.LockIsGrantedAlthoughALinkIsInBackoff`.
