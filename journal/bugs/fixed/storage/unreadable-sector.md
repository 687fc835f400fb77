# An unreadable sector caused no failover

**Found by** the independent model-run test of replication and storage.

**Symptom.** Reads of its rows got error 1213 until the leaf was killed by hand.

**Cause.** `EIO` was reported as an I/O error, which readers take for a node that is about to exit.

**Fix.** `EIO` from a table file counts as damage, like a wrong checksum, also where RocksDB's iterator discards the
error.

A review of this fix noted that a passing `EIO` at a start would then set only copies aside. A start that meets `EIO`
therefore still exits, and changes no copy.

**Test.** `TableFileTest.UnreadableSectorCountsAsDamage` and `RowStoreTest.StartOnAnUnreadableDiskGivesUpNoCopy`.
