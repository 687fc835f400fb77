# The merge of a materialized view needed more memory than the leaf had

**Found by** an independent model-run test of jobs.

**Symptom.** After one short row was added to each of 1,500 groups with sample rows of 200 kB, every merge asked for 569 MB, and other statements got
error 1041.

**Cause.** A batch was limited by its log entries, but it rewrites each stored group with its sample row. Likewise, a short entry with an increment
brings its whole row into the delta.

**Fix.** A batch reads each stored group when it first meets it, and ends at 2 MiB of them. If its increments take it above 16 MiB, it starts again
with a quarter of the entries, and a query reads the rows instead.

**Cost.** Groups with large sample rows take more batches.

**Tests.** `MaterializedViewTest.MergesShortEntriesOfLargeRowsInSmallBatches`.
