# SKIP LOCKED skipped and locked the rows below an aggregate

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** A worker that claims the oldest job of each queue got the second one, beside the running first,
and locked all jobs.

**Cause:** The clause was passed into every derived table, where skipping a row changes `MIN`, a count or an
anti-join.

**Fix:** It no longer enters a derived table that groups, removes duplicates, has a window, is recursive, is
the inner side of an outer join, or has a limit on a table that is also locked outside it, unless `OF` names it. A first
attempt left out every joined table with a limit, and an independent test then claimed jobs twice.

**Test:** `test_skip_locked_does_not_change_the_values_of_a_derived_table` in `tests/cluster/transactions/test_locking.py`.
