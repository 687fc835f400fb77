# SKIP LOCKED locked matches beyond its limit

**Found by:** a code review of the planner.

**Symptom:** With `LIMIT 2`, all matches on the inner side of an outer join were locked, and so were all rows
if a derived table gave the order.

**Cause:** The lookup of a candidate selected its row only after the outer join. An order by a derived column
used no candidates at all.

**Fix:** The candidate's keys are part of the join condition, and the derived columns of the order are part of
the candidate.

**Test:** `test_skip_locked_locks_no_match_beyond_its_limit` in `tests/cluster/transactions/test_locking.py`.
