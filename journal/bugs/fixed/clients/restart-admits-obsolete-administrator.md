# A restarted aggregator admitted an obsolete administrator

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** An aggregator was stopped, an administrator was dropped, and the aggregator was started again. A client that
retried its login ran one statement, such as `DROP TABLE`, in 14 of 14 restarts. After a change of the password, the old one
gave a session that kept all privileges.

**Cause.** An administrator's login needs no confirmation by the cluster, so that an isolated aggregator can be diagnosed. Only
a few statements asked for that confirmation later, and it compared only the account's id.

**Fix.** Such a session keeps the credentials that admitted it. Each statement that uses a privilege first gets the
confirmation, and compares them. Only `AGGREGATOR SET AS MASTER` and `ALTER INSTANCE RELOAD TLS` run if that fails.

**Cost.** If an administrator logs in while the aggregator has no confirmation, the first privileged statement waits for one. A
session that runs none before the password changes loses its privileges.

**Test.** `AccountTest.RestartedAggregatorGivesAnObsoleteAdministratorNoPrivilege` failed without the fix.
