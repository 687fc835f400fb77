# Locking clauses of inner queries were dropped

**Found by** the independent model-run test of the core.

**Symptom.** `FOR UPDATE` at the end of a recursive common table took no lock. An outer `FOR SHARE` weakened a derived
table's `FOR UPDATE SKIP LOCKED`, so two workers claimed one job. `OF a` also locked a table `a` inside a view.

**Cause.** The binder of a recursion never applied the clause. An outer clause overwrote the lock of each table, and
matched the aliases of merged views.

**Fix.** A table keeps the waiting rule of its innermost clause, and gets the strongest mode. `OF` matches only the
names of its own query. A recursion's clause locks its last block. At first, outer clauses reached its steps too; an
independent test showed that `SKIP LOCKED` then hid whole subtrees.

**Test.** `tests/cluster/transactions/test_nested_locking.py`.
