# The binary log dropped an index that a replica did not have

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** MySQL refuses a dumped table whose `AUTO_INCREMENT` column begins no index, so the replica's table got an index by hand.
When Twinleaf's table got an index too, the replica stopped at ``DROP KEY `#auto_increment` `` with error 1091.

**Cause.** The log assumed that each replica had the index that it adds to such definitions. A table that is older than the log, or
than `FINALIZE UPGRADE`, does not have it.

**Fix.** The log adds the index only when a column becomes unindexed, and never drops it. Its name ends with the table's version.

**Cost.** A replica keeps one redundant index for each time that the column has lost its last index.

**Test.** `test_replica_can_have_its_own_auto_increment_index`.
