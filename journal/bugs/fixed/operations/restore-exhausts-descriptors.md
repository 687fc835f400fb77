# RESTORE of many tables stopped both leaves

**Found by** the independent model-run test of large commits, loads and many tables.

**Symptom.** Both exited with `Too many open files`, and had no descriptor for a socket after a restart.

**Cause.** A load wrote one table file for each index and partition, and all table files stayed open.

**Fix.** After eight files of a partition, small indexes share files. Table files keep at most half of the
descriptors; further ones are opened for each read, on a worker. That also covers existing stores.

**Test.** `IngestionTest.ManySmallIndexesShareFiles` and
`RowStoreTest.ReadsMoreTableFilesThanTheProcessHasDescriptors`.
