# Error 1213 of a prepare kept the transaction open

**Found by** the independent model-run test of clients and connectors.

**Symptom.** Without a master, each `BEGIN` of the manual's retry loop committed the partial attempt before it.

**Cause.** Only statements rolled back after 1213. `COM_STMT_PREPARE`, `COM_INIT_DB` and `COM_FIELD_LIST` had their own
ending.

**Fix.** All commands share `Session::EndCommand`.

**Test.** `TransactionControlTest.RetryableErrorOfAnyCommandRollsBack`.
