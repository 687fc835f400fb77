# A failed large LOAD DATA REPLACE deleted rows of a child table

**Found by** the independent model-run test of the operator's tools.

**Symptom.** After error 1366, all 100 rows of a child with ON DELETE CASCADE were gone.

**Cause.** Each batch of the staged table commits by itself, and with it the cascades of its replaced rows.

**Fix.** The file is one transaction if a child table has rows. Staged batches run no foreign key actions.

**Test.** `LoadDataTest.AFailedLargeReplaceDeletesNoChild`.
