# A channel stalls without the account that started it (open)

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** After `DROP USER` or `REVOKE ALL` of the account that ran `START REPLICA`, the channel applies nothing and reports
no error, and `SHOW REPLICA STATUS` gets error 1142. `PROMOTE STANDBY` has the same effect if the standby has its own account of
that name.

**Cause,** from reading the code. `RunConnection` and `ShowReplicaStatus` use the channel's account for the table of applied
GTIDs, and a denial becomes an endless retry. A promotion keeps the standby's account, whose id differs.

**Test.**
`test_status_is_shown_without_the_account_that_started_the_channel` in `tests/cluster/binary_log/test_channel_differences.py` is
expected to fail.
