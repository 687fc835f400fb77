# A rejected row could exhaust AUTO_INCREMENT

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** After a duplicate row with id 2147483647, every `INSERT` got error 1467.

**Cause:** An explicit value reached the allocators before its row was written.

**Fix:** It reaches them after the write and before the commit. An autocommit statement with a value beyond
its block takes one more round trip. Advancing after the commit was rejected: a crash in between would leave a
stored id above the sequence.

**Test:** `tests/sql/answers/generated_ids.test`.
