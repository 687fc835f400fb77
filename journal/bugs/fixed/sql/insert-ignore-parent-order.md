# INSERT IGNORE into a self-referencing table kept the later duplicate

**Found by** the independent model-run test of clients and SQL.

**Symptom.** From the rows `(1, 'x', 3), (2, 'a', NULL), (3, 'a', NULL)`, with a unique second column and a parent in
the third, `INSERT IGNORE ... SELECT` stores 1 and 3. MySQL stores 2, and so does commit fbb7d93 from a `UNION ALL`.

**Cause.** `plan_insert.cc` set `writes_parents_first` also with `IGNORE`, so row 3 preceded row 2.

**Fix.** With `IGNORE`, rows whose order is defined keep that order. Otherwise parents still come first, but a row never
moves before an earlier row with the same unique key.

The obvious fix, never to reorder with `IGNORE`, was tried first. On 16 partitions it stored 1 of the 6 rows of a query
with `NOT IN`, because the children arrived before their parents and were skipped.

**Test.** `tests/sql/answers/foreign_key_order.test`.
