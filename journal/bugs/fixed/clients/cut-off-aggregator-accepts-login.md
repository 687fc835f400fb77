# A partitioned aggregator accepted a dropped account

**Found by** a model-run review of accounts, and confirmed by the independent test of limits.

**Symptom.** An aggregator that reached no other node accepted the login for as long as the network partition lasted. The
session got no rows, and [no definitions](../control-plane/stale-schema-listing.md).

**Cause.** A successful login read only the local catalog, so that logins need no master.

**First fix.** Without a master, a login first fetched the newest map from the voters, or else from all nodes. If neither a
majority of the voters nor a leaf answered, it got error 1213. Its first version trusted a master until that had been
unresponsive for eight ticks, and ticks stop during a pause. So a resumed aggregator still accepted the login for 0.8 s. Now the
master must have confirmed the map within 0.5 s of elapsed time.

That left every account with `SUPER`, and any account while the aggregator reached a leaf as outdated as itself.

**Second fix.**

- A leaf counts only if it serves a partition. The promise of service without a master needs logins only where a statement
  could succeed.
- Only an administrator, with all privileges and `GRANT OPTION`, logs in without a confirmation, because someone must be able to
  inspect the last surviving aggregator. That session sees the topology, as every account does. Other users' connections and
  statements, which were all that it could reach without another node, now need the confirmation.
- An account statement warns of each aggregator that has not confirmed it.

| Rejected option | Why |
|---|---|
| No login at all without a confirmation | `SHOW AGGREGATORS` would be unavailable exactly when it is needed |
| `DROP USER` fails while an aggregator is down | One dead aggregator would keep a leaked password valid on all others |
| Logins need a lease from the voters | Logins would stop when most voters die, which breaks the promise of service without a master |

**What cannot be removed.** An aggregator that is partitioned together with a whole pair receives exactly the messages that it
receives after all other nodes have died. It must admit logins in the second case, so it admits them in the first. The same holds
for 0.5 s after a master's confirmation and 5 s after a poll without one, unless every login waited for unresponsive nodes. In all
these cases the account statement names that aggregator in its warning.

**Cost.** Without a master, a poll can delay logins by about a second. Its result serves a thread's logins for 5 s.

**Tests.** `test_cut_off_aggregator_refuses_a_dropped_account`, and in `AccountTest`,
`LoginNeedsAPartitionOrTheVotersExceptForAdministrators` and `PartitionedAggregatorGivesADroppedAccountNoPrivilege`.
