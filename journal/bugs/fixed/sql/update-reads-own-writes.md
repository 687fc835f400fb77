# A subquery of an UPDATE read the statement's own writes

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** `SET amount = amount - (SELECT ... FROM (SELECT ... FROM t) d WHERE d.id = t.id - 1)` stored
1,690 wrong values in 6,000 rows. With `IGNORE` or a cascade, four rows were enough.

**Cause:** Assignments were evaluated between writes, and mutations reach the leaves after 4 MiB or before any
lookup.

**Fix:** An `UPDATE` with a subquery in `SET` computes the values of all rows before its first write. They
count against the statement's memory.

**Test:** `tests/sql/answers/write_order.test`.
