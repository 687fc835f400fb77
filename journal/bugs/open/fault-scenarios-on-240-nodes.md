# Nine fault scenarios failed on 240 nodes (open)

**Found by** the fault checker, in one run of release 0.4.0 on 40 aggregators and 200 leaves that shared one machine and one
disk.

**Symptom.** No write was lost, and no answer was wrong. These scenarios have not run at that size since the [history of
snapshots was limited](../fixed/limits/snapshot-history-memory.md):

- `heavy-batch-lookups`, `heavy-sorts` and `heavy-large-transactions` took two leaves to between 115% and 240% of their memory
  limit. The first two also caused errors 1041 and an outage of 35 to 37 s.
- `disk-no-compaction-space` and `stall-with-stale-routing` got error 1197 or 1041 for an ordinary statement.
- `leaf-large-refill`, `bulk-load-no-master` and `leaf-old-disk-forced` caused error 1213 on other partitions.
- `everything-kill-old-disk` had an outage of 11.6 s in one of two runs, against a limit of 10 s.

**Cause,** from reading the code. The unlimited history probably caused the failures of memory. The errors on other partitions
resemble those of [loads beside small writes](../fixed/limits/load-refuses-small-writes.md). The others have no diagnosis.

**Test.** No test shows this bug yet.
