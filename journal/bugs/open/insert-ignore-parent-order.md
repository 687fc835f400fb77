# INSERT IGNORE into a self-referencing table keeps the later duplicate

**Found by** the independent model-run test of clients and SQL.

**Symptom.** From the rows `(1, 'x', 3), (2, 'a', NULL), (3, 'a', NULL)`, with a unique second column and a parent in
the third, `INSERT IGNORE ... SELECT` stores 1 and 3. MySQL stores 2, and so does commit fbb7d93 from a `UNION ALL`.

**Cause,** from reading the code. `plan_insert.cc` sets `writes_parents_first` also with `IGNORE`, so row 3 precedes row
2.

**Open.** No fix was tried. `ORDER BY` avoids it.

**Test.** `test_insert_ignore_into_a_tree_keeps_the_first_duplicate` is expected to fail.
