# A failing disk gave a spilled transaction an error that is not retryable

**Found by** an independent model-run test of the storage engine.

**Symptom.** When a leaf's disk returned `EIO`, a spilled transaction got error 1105 or 1030 instead of 1213.

**Cause.** `SpillFile` turned a read error into `kInternal`. The errors of spilling, of staging a commit and of fetching a spilled
result did not pass through `Partition::ReportReadError`.

**Fix.** A failed read or a wrong checksum of a spill file is `kIo`, and all four paths turn that into error 1213.

**Cost.** None. A sort or join whose own spill file fails gets error 1030 instead of 1105.

**Test.** `SpilledTransactionTest.FailedDiskGivesARetryableError`.
