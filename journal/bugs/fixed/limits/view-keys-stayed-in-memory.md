# A view with `MAX` of long texts kept them in the leaves' memory

**Found by** an independent model-run test of crashes.

**Symptom.** With texts of 250 kB, both leaves grew by over 1 MiB for each row, and exceeded their memory limit at once after a restart.

**Cause.** The key of a value count had the whole collation key and the value. The LSM engine keeps the first and the last key of each segment
of 1 MiB in memory, so most such keys were resident.

**Fix.** A new value count has a key of about 4 KiB at most, which ends with a hash. For the files that exist, and for long `GROUP BY` values, a table
keeps only bounds that separate its segments. That second change alone halved the growth but still reached the limit, because the exact first and last key of each
file are also in the manifest and in each copy of the list of files.

**Cost.** The short keys need cluster version 6. After the removal of an extremum, all values that share its first 4 KiB of key are read.
The keys of long `GROUP BY` values were [shortened later](view-keys-take-memory.md).

**Tests.** `MaterializedViewTest.LongExtremaHaveShortKeysAndStayExact` and `LsmTreeTest.LongKeysAreFoundWithoutStayingInMemory`.
