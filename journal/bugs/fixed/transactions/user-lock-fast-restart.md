# A GET_LOCK holder committed after its aggregator's restart

**Found by** the independent model-run check of client histories.

**Symptom.** The next holder read N, and then N + 1.

**Cause.** Only a declaration of failure voided a holder's fencing token. A quick restart dropped its claims without
one.

**Fix.** A lock passes on only when all that was begun under it is decided or fenced; `src/aggregator/session/user_locks.h` has
the three cases. Here, only the boot that the map names can answer, and the version that names a new boot voids the old
one's tokens. So `GET_LOCK` needs a master after an aggregator's restart.

**Test.** `UserLockTest.NextHolderSeesTheWriteOfAnAggregatorThatRestartedAtOnce`.
