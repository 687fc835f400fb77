# A DELETE of a parent and its children gave error 1451

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** `DELETE items, orders FROM items JOIN orders ...` failed if an order had two items.

**Cause:** All targets were written for each joined row, so the parent followed its first child.

**Fix:** A `DELETE` finishes one target before the next, and takes referencing tables first.

**Test:** `tests/sql/answers/write_order.test`.
