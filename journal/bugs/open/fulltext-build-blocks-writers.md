# ADD FULLTEXT delays the writers of its table (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** With rows of 3 KB, updates of the table waited 2 s, where the manual promises 300 ms.

**Cause,** from reading the code. `RowBatchProgram` limits a batch to 1 MiB of rows, which can be 150,000 entries. The rows
probably stay locked until those are committed.

**Test.** No test shows this bug yet.
