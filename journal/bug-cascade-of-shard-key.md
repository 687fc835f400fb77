# A cascade of a shard key gave error 1452

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** A row referenced one parent twice, once by its shard key. No cascade of that parent succeeded.

**Cause:** A relocated row checked its unchanged foreign keys too, before their own cascade had run.

**Fix:** It only locks the parent's entry, which is all that the relocation needs.

**Test:** `tests/sql/answers/write_order.test`.
