# A dropped table keeps its space on a half-full disk (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** On disks of 500 MiB with 210 MiB of other rows, both leaves kept a table's rows 70 s after its `DROP TABLE`. Failed
loads and index builds keep their space in the same way.

**Cause,** from reading the code. Each file of level 0 also has the partitions' states, so it stays.
`Picker::AddLevel0Candidate` can rewrite it only by merging all of level 0 with the whole first level, which does not fit.

**Test.** No test shows this bug yet.
