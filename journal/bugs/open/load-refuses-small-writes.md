# A large load makes the leaves refuse small writes (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** During a `LOAD DATA` of 3 million rows with three indexes, on leaves with 128 MiB, up to a quarter of another
client's small writes got error 1213, "overloaded with writes". With 512 MiB, none did, and neither did any in one later run
with 128 MiB.

**Cause,** from reading the code. Only staged commits wait for `IsWriteBacklogged()`. The runs of a load are written until
`IsWriteStalled()`, and then use up the reserve of `CommitPipeline::AdmitWriter`.

**Test.** No test shows this bug yet.
