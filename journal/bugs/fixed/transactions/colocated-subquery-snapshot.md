# A co-located subquery of a locking read used no snapshot

**Found by** an independent model-run test of jobs and materialized views.

**Symptom.** The subquery of `FOR UPDATE SKIP LOCKED` or `FOR UPDATE OF` saw half of a transfer if it ran in the
partition of the locked table.

**Cause.** `TablePlanner::PlanTable` lowered the conditions before it recorded whether its stream reads the snapshot or
the latest rows, so one fragment read both.

**Fix.** It records that first.

**Cost.** Such a subquery takes a call of its own.

**Test.** `tests/simulation/aggregator/statement_lock_test.cc`.
