# A large load committed under read_only

**Found by** reading the fix of [writes after read_only](write-after-read-only.md).

**Symptom.** An aggregator admitted a `LOAD DATA` and paused. `SET GLOBAL super_read_only = ON` succeeded meanwhile. The aggregator
then resumed, and loaded and acknowledged the whole file.

**Cause.** The variable was tested only at admission. A load job writes with sessions of its own, which the leaves do not test.

**Fix.** The job's submission tests the variable in the catalog version that it changes. A later `SET` waits for the job.

**Test.** `ReadOnlyTest.AnAggregatorThatPausesBeforeTheJobOfALoadLoadsNoFile`.
