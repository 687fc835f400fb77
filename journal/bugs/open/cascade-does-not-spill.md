# A large cascade must fit in memory (open)

**Found by** an independent model-run test of queries and plans, and one of transactions and locks.

**Symptom.** The deletion of one parent with 400,000 children gets error 1041 with a limit of 128 MiB, although a direct
`DELETE` of the children succeeds. Row expiration of such a parent fails in every pass.

**Cause,** from reading the code. `RowWriter::Cascade` and `ChildLookup::FindRows` keep all children of a parent in one vector.

**Test.** `test_large_cascade_spills` in `tests/cluster/limits/test_memory_limit.py` is expected to fail.
