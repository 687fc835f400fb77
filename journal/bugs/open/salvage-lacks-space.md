# A damaged footer keeps a leaf with a half-full disk from starting (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** Four bytes of one table file were damaged, with 190 MiB of rows on a disk of 350 MiB. Every start ended with
`No space left on device`, so the pair kept a single copy.

**Cause,** from reading the code. `StoreFactory::OpenStore` can only copy all intact partitions of a thread to a second store.

**Test.** No test shows this bug yet.
