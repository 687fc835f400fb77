# A DATE did not equal a text column that has a time of day

**Found by** a lead of the independent model-run test of connectors.

**Symptom.** The join `ON a.day = b.text` missed `'2024-02-20 10:00:00'`, which MySQL matches with 2024-02-20.

**Cause.** Both operands became a `DATETIME`. If neither is constant, MySQL casts the text to `DATE`.

**Fix.** The comparison operators do the same.

**Test.** `tests/sql/answers/mixed_operands.test`.
