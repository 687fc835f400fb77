# A large cascade had to fit in memory

**Found by** an independent model-run test of queries and plans, and one of transactions and locks.

**Symptom.** The deletion of one parent with 400,000 children got error 1041 with a limit of 128 MiB, although a direct
`DELETE` of the children succeeded. Row expiration of such a parent failed in every pass.

**Cause.** `ChildLookup::FindRows` kept all children of a parent in one vector. Row expiration also had no environment for spill files.

**Fix.** The children go to a `RowBuffer`, which spills, and `RowWriter::Cascade` takes them from it in their order, one `BatchLimit` at a time.
The lookup still ends before the first action, so the locks and the rereads are as before.

**Cost.** The children that were not prefetched are encoded and decoded once more.

**Tests.** `SpillingTest.CascadesOfOneParentSpill` and `SpillingTest.CascadeOfAnExpiredRowSpills`.
