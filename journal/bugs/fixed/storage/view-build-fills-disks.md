# The build of a materialized view took the reserve of both disks of a pair

**Found by** an independent model-run test of full disks.

**Symptom.** `CREATE MATERIALIZED VIEW` of a view that did not fit took the disks from 98 MiB to 17 MiB of free space. The pair then refused
42 of 45 inserts into another table.

**Cause.** Unlike the other jobs that write rows, a build did not check the disk. Its commits are small, so they could use half of the reserve.

**Fix.** A batch that adds the groups of further rows gets error 1030 on a nearly full disk. That rolls back the job. A leaf that builds a view
in the background pauses the build as after a shortage of memory, and keeps merging the log.

**Cost.** On a nearly full disk, even a small view of a table with rows cannot be created. A background build resumes up to a minute after
space has been freed, and queries read the rows until then.

**Test.** `MaterializedViewTest.NearlyFullDisksStopBuildsButNotMerges`.
