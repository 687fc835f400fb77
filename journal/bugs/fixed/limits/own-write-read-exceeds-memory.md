# A point read failed in a large REPEATABLE READ transaction

**Found by** an independent model-run test of transactions and locks.

**Symptom.** A transaction updated 60,000 rows that others had changed after its snapshot, in a table whose primary key lacks
the shard key. Its next read of one row got error 1041 for a request of 247 MB.

**Cause.** The [patch](../../../design/own-writes.md) of the primary index had all conflicting rows, and went with every read call.

**Fix.** A row needs no patch if the transaction has written it in the partition that has it in the snapshot. For the other rows, from
cluster version 6 on, the patch has only the keys, and the leaf reads the values from the transaction's writes. The keys that build a patch are sent in batches.

**Cost.** A patch still has two keys for each row that another transaction has inserted or moved, and an entry for each conflict in a secondary
index, so hundreds of thousands of those can get error 1041. Each statement still reads all conflicting rows once.

**Tests.** `SpillingTest.TransactionReadsManyRowsThatItHasUpdatedAfterAnother` and the test after it.
`SpillingTest.KeysOfUpdatedRowsThatAnotherHasInsertedNeedNotFitInMemory` is expected to fail with the remaining error.
