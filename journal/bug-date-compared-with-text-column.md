# A DATE does not equal a text column that has a time of day (open)

**Found by** a lead of the independent model-run test of connectors.

**Symptom.** The join `ON a.day = b.text` misses `'2024-02-20 10:00:00'`, which MySQL matches with 2024-02-20.

**Cause.** Both operands become a `DATETIME`. If neither is constant, MySQL casts the text to `DATE`.

**Fix.** The same cast was added and undone. An independent test showed that it made a `DELETE` remove rows that MySQL
keeps: there the text counts as constant if the plan reads it in advance, by a constant key or in a subquery. The exact
comparison stays. `DATE(text)` gives the other one.

**Test.** `test_date_equals_the_date_of_a_text_in_the_same_row` is expected to fail.
