# Open table files keep their descriptors when the cluster grows (open)

**Found by** the author of the [reserve of descriptors](../fixed/limits/table-files-exhaust-descriptors.md).

**Symptom.** Under a low `RLIMIT_NOFILE`, a leaf can lack descriptors for its links to new nodes.

**Cause.** A table file decides only when it is opened whether it keeps its descriptor.

**Test.** `RowStoreTest.OpenTableFilesReleaseTheirDescriptorsForALargerReserve` is expected to fail.
