# A rebuild of large rows took the only copy to twice its memory limit

**Found by** an independent model-run test of the storage on a leaf.

**Symptom.** With rows of 12 MB and a limit of 512 MiB, the serving leaf reached 1,020 to 1,089 MiB while it rebuilt its partner.

**Cause.** A chunk has at least one row, but snapshots were limited only by counts: six for each thread, with four chunks in
flight each. Each scan also kept several copies of its largest row in its cursor, and each table writer its last row.

**Fix.** All threads of a leaf share a `SnapshotBudget`, which limits the concurrent reads and the unacknowledged bytes, and
always admits one chunk. An estimate from earlier chunks would not do: partitions are alike, so all scans reach a table of
large rows at about the same time. A wait for the budget does not count towards the snapshot's timeout. `PartitionScan` drops
its cursor after a large row, and `TableWriter` writes such a row at once. The same rebuild now stays below the 201 MiB that
the insertions took.

**Cost.** A leaf with less than 2 GiB reads one chunk at a time. A scan seeks again after each row of over about 512 KiB.

**Test.** `test_rebuild_of_large_rows_stays_within_the_memory_limit` and `SnapshotBudgetTest`.
