# The statement after a forced election got error 1213

**Found by** an independent model-run test of the fixes of accounts. No release has this bug.

**Symptom.** While no partition served, `REMOVE AGGREGATOR` directly after `AGGREGATOR SET AS MASTER FORCE` failed with "reaches no
master".

**Cause.** The statement first [confirms the account](../clients/restart-admits-obsolete-administrator.md). That asks a master only
once it has answered a heartbeat, and the election returned earlier.

**Fix.** `AGGREGATOR SET AS MASTER` returns once the aggregator knows of that answer.

**Test.** `ClusterCommandTest.CommandFollowsAForcedElectionWhileNoPartitionServes` failed without the fix.
