# FORCE rolled back half of a transaction from before the failure

**Found by** the independent model-run test of backup, restore and operator commands, and the check of client histories.

**Symptom.** A replica died just after a transfer across pairs. When FORCE promoted it, the credit was missing.

**Cause.** The replica had only the prepare record. The other participants had deleted the outcome, and so answered that
the transaction was aborted.

**Fix.** A participant with a stale copy marks its acknowledgement of a transaction from before its epoch. All outcomes
of that transaction are then kept until the copy has caught up or is gone.

**Test.** `RestartTest.ForceKeepsATransactionThatBothLeavesHadPrepared`.
