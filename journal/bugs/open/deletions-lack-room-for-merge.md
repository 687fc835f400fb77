# Deletions free no space if no merge fits on the disk (open)

**Found by** the author of the [fix for other deletions](../fixed/storage/deletions-free-no-space.md), with its finder's scripts.

**Symptom.** On a pair with 19 MiB free of 300, deletions from a table with an index on a column of 3 kB were refused for good after 3,000
to 5,000 rows. So were those from a table with a view that reads such a column. On RocksDB with `log_bin` on, that happened after about 45,000 rows of a plain table.
Inserts of 40-byte rows can also leave level 0 at its limit of 36 runs. A `DELETE` of 20,000 rows then gets error 1213, "overloaded with writes", although single rows can be deleted.

**Cause.** A deletion frees its row only in a merge, which needs room for the remaining rows of at least one table file. RocksDB chooses
larger merges, and has no merge in parts.

**Test.** `FullLsmTreeTest.DeletedRowsAreReclaimedWithoutRoomForOneTable` is expected to fail.
