# `ROLLBACK TO SAVEPOINT` after an aborted previous writer ended a leaf

**Found by** an independent model-run test of snapshots.

**Symptom.** With the binary log, a leaf aborted with `check failed: total_memory_size_ >= branch.memory_size`.

**Cause.** After the abort of a row's previous writer, `Branch::ReplaceCallWrites` counted the fallback values in `value_size` a second time. The
rollback released that amount, limited only by `size`, which includes before images that `memory_size` lacks.

**Fix.** The values are counted once, and the release is also limited by `memory_size`.

**Cost.** None.

**Tests.** `EarlyLockReleaseMemoryTest.SavepointAfterAbortOfPreviousWriterReleasesOnlyChargedMemory`.
