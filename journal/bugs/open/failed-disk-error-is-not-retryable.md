# A failing disk gives a spilled transaction an error that is not retryable (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** When a leaf's disk returned `EIO`, a spilled transaction got error 1105 or 1030 instead of 1213.

**Cause,** from reading the code. `spill_file.cc` turns a read error into `kInternal`, which `Partition::ReportReadError` passes
to the client.

**Test.** No test shows this bug yet.
