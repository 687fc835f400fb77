# A subquery of an upsert read the statement's own writes

**Found by:** the search for other instances of [the same bug in UPDATE](bug-update-reads-own-writes.md).

**Symptom:** From row 257 on, a correlated subquery of the target table in `ON DUPLICATE KEY UPDATE` saw the
changes of earlier rows.

**Cause:** Each lookup of duplicates sent the pending mutations.

**Fix:** Such a statement keeps its writes on the aggregator until its end, where they count against its
memory. This is incomplete: a foreign key action needs the earlier writes on the leaves, so a change of a
referenced key, or `IGNORE` on a referenced table, still sends them. Buffering the subquery's table instead
would fail for large tables.

**Test:** `tests/sql/answers/upsert_sources.test`.
`test_subquery_of_an_upsert_of_a_referenced_key_reads_the_old_rows` in `tests/cluster/test_constraints.py` is
expected to fail.
