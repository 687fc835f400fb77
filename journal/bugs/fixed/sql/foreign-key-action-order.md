# The foreign keys of a parent applied in another order than in MySQL

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** Deleting a user, with cascades to addresses and to orders that reference those addresses, got error 1451.
With other names it deleted rows that MySQL protects. `DELETE IGNORE` skipped a row that a plain `DELETE` removes.

**Cause.** The keys applied in the order in which their tables were created; InnoDB goes by the parent's index and then
by name. `IGNORE` tested the restricting keys before any cascade, since it could undo nothing.

**Fix.** The keys have InnoDB's order. With `IGNORE`, a row that has cascades is written after a savepoint, and undone
on error 1451.

**Test.** `tests/sql/answers/foreign_key_order.test`.
