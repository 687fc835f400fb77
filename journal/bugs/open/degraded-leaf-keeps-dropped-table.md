# A leaf that is degraded for lack of space keeps dropped tables (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** `DROP TABLE` frees no space on such a leaf, so the master does not readmit it until its disk is enlarged.

**Cause.** A degraded leaf gets no log records, and the deletion of a table's key range is one.

**Fix.** None was tried. The leaf could delete those ranges from its stale copies by itself, but the catalog names them only while the job runs.
Inferring them from the absent ids would delete live rows if any id were missed, such as that of a running load.

**Test.** `FullDiskTest.DegradedLeafFreesTheSpaceOfADroppedTable` is expected to fail.
