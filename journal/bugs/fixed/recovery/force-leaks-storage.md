# An outage or FORCE left storage that nothing deleted

**Found by** the independent model-run test of the operator's tools, by reading.

**Symptom.** The former rows of a key change stayed for ever if the table was dropped during the outage, and 100 schema
changes followed. A forced copy kept the runs of a load, and went on writing the change log of a backup, that had ended
without it.

**Cause.** Only the job names the former rows, and the jobs of dropped tables were evicted first. After a repair, the
master deleted only unused storage ids, and runs have keys of their own.

**Fix.** A job stays while it has former rows. The master also deletes the runs of all ended loads, and a change log
ends with the deletion of its key range.

**Test.** `ForcedRecoveryTest.FormerRowsOfADroppedTableAreDeleted` and `ForcedCopyKeepsNoChangeLogAndNoRuns`.
