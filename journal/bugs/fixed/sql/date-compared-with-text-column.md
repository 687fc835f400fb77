# A DATE does not equal a text column that has a time of day

**Found by** a lead of the independent model-run test of connectors.

**Symptom.** The join `ON a.day = b.text` misses `'2024-02-20 10:00:00'`, which MySQL matches with 2024-02-20. So does
`day = COALESCE(NULLIF(?, ''), day)`.

**Cause.** Both operands become a `DATETIME`. MySQL casts the text to `DATE` if its plan takes neither operand for a
constant.

**Fix.** None: the exact comparison stays, as a documented difference, and `DATE(text)` gives the other one. MySQL has
no stable answer. `WHERE id = 1 AND day = text` finds the row only if its primary key is ignored, and a `DELETE` with
`day = text` keeps the row that a `SELECT` finds. The cast was once added, and undone because a `DELETE` then removed
rows that MySQL keeps.

**Test.** `tests/differential/test_plan_dependence.py` shows both answers of MySQL for a column, a computed text and a join.
