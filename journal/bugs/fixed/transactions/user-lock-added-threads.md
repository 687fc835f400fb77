# Ten connections held one GET_LOCK

**Found by** the independent model-run check of client histories.

**Symptom.** That happened after the aggregators had restarted with more threads, and without a master.

**Cause.** A claimant asked only the threads that the map listed.

**Fix.** The answers of a boot that the map does not name are incomplete.

**Test.** `UserLockTest.NoLockIsGrantedUntilAMasterKnows*`.
