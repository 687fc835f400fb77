# A cascade of a shard key gave error 1452

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** A row referenced one parent twice, once by its shard key. No cascade of that parent succeeded.

**Cause:** A relocated row checked its unchanged foreign keys too, before their own cascade had run.

**Fix:** It checks them only while a job validates the key. Otherwise the range locks of the parent's writer
already find a moving child. A first attempt locked the parent's entry instead, which could deadlock with the
parent's holder.

**Test:** `tests/sql/answers/write_order.test`.
