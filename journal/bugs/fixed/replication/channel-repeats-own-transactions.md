# A channel applied the cluster's own transactions again

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a move back to MySQL, a channel from that server inserted each row of a table without a key a second time.

**Cause.** The channel requested all GTIDs except the applied and the imported ones, so MySQL also sent those of Twinleaf's log.

**Fix.** The channel records only the GTID of a transaction with one of the cluster's UUIDs. So `Executed_Gtid_Set` still comes
to contain the source's set.

**Cost.** None.

**Test.** `test_channel_omits_the_transactions_of_its_own_cluster`.
