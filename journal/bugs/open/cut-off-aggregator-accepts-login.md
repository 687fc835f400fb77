# A cut-off aggregator accepted a dropped account

**Found by** a model-run review of accounts, and confirmed by the independent test of limits.

**Symptom.** An aggregator that reached no other node accepted the login for as long as it was cut off. The session got
no rows, and [no definitions](../fixed/control-plane/stale-schema-listing.md).

**Cause.** A successful login read only the local catalog, so that logins need no master.

**Fix.** Without a master, a login first fetches the newest map from the voters, or else from all nodes. If neither a
majority of the voters nor a leaf answers, it gets error 1213. Such an aggregator could serve no rows anyway.

The first version trusted a master until it had been silent for eight ticks, and ticks stop during a pause. So a resumed
aggregator still accepted the login for 0.8 s. Now the master must have confirmed the map within 0.5 s of elapsed time.

**Cost.** Without a master, a poll can delay logins by about a second. Its result serves a thread's logins for 5 s.

**What cannot be removed.** In these cases an aggregator sees exactly what it sees when it must admit the login:

- It reaches leaves that are as old as itself. That is also the state after most voters have died, when reads and writes
  must continue.
- Its last confirmation is under 0.5 s old, or its last poll without a master under 5 s. Asking at every login would make
  each wait for silent nodes.
- The account had `SUPER`. An operator must be able to inspect the last surviving aggregator.

**Test.** `test_cut_off_aggregator_refuses_a_dropped_account`, whose case with `SUPER` is expected to fail, and
`AccountTest.LoginNeedsALeafOrTheVotersUnlessTheAccountHasSuper`.
