# A point read fails in a large REPEATABLE READ transaction (open)

**Found by** an independent model-run test of transactions and locks.

**Symptom.** A transaction updated 60,000 rows that others had changed after its snapshot, in a table whose primary key lacks
the shard key. Its next read of one row got error 1041 for a request of 247 MB.

**Cause,** from reading the code. `PatchBuilder` and `AppendIndexPatches` send all conflicting rows with every read call.

**Test.** No test shows this bug yet.
