# A channel stalled without the account that started it


**Found by** an independent model-run test of accounts and privileges.

**Symptom.** After `DROP USER` or `REVOKE ALL` of the account that ran `START REPLICA`, the channel applies nothing and reports
no error, and `SHOW REPLICA STATUS` gets error 1142. `PROMOTE STANDBY` has the same effect if the standby has its own account of
that name.

**Cause.** `RunConnection` and `ShowReplicaStatus` use the channel's account for the table of applied
GTIDs, and a denial becomes an endless retry. A promotion keeps the standby's account, whose id differs.

**Fix.** The status and the reports of errors use an internal identity with privileges only on the progress tables. So a denial
stops the channel with its error, and a missing account does so at once. After a promotion, the channel runs as the standby's
account of the same name if that has `SUPER`.

**Cost.** None.

**Tests.** `test_channel_stops_without_its_account` and `test_promoted_standby_continues_with_its_own_account_of_that_name`.
