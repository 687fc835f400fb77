# A locking read with LIMIT took the order of its subquery

**Found by:** a code review of the planner.

**Symptom:** `id IN (... ORDER BY id LIMIT 9) ORDER BY other LIMIT 2 FOR UPDATE` returned the wrong rows.

**Cause:** The scan direction of a derived table was kept as that of the outer query.

**Fix:** It is cleared.

**Test:** `test_order_of_a_subquery_does_not_replace_that_of_a_locking_read` in
`tests/cluster/transactions/test_locking.py`.
