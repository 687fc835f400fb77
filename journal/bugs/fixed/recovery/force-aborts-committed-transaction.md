# FORCE rolled back half of a transaction from before the failure

**Found by** the independent model-run test of backup, restore and operator commands, and the check of client histories.

**Symptom.** A replica died just after a transfer across pairs. When FORCE promoted it, the credit was missing.

**Cause.** The replica had only the prepare record. The other participants had deleted the outcome, and so answered that
the transaction was aborted.

**Fix.** A participant with a stale copy marks its acknowledgement of a transaction from before its epoch. All outcomes
of that transaction are then kept until the copy has caught up or is gone.

At first the mark was set when the decision arrived. An independent test then lost 3 of 9 credits with a replica that
stalled, and was dropped only while the decision's record waited for it. The mark is now set when the acknowledgement leaves.

**Test.** `RestartTest.ForceKeepsATransactionThatBothLeavesHadPrepared`, and `STALE_COPY` in `models/commit.pml`.
