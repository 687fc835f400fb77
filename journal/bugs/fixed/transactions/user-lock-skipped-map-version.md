# A leaf that skipped a map version raised no fencing barrier

**Found by** the independent model-run test of recovery and FORCE.

**Symptom.** The next holder of a `GET_LOCK` read N, and then N + 1.

**Cause.** The leaf looked for failed aggregators in its newest map, from which that one had been removed.

**Fix.** It also uses the map's last version that removed or restarted an aggregator.

**Test.** `UserLockTest.NextHolderSeesTheWriteOnALeafThatSkippedTheFailure`.
