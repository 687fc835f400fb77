# A multi-row `DELETE` left orphans in a table without a primary key

**Found by** an independent model-run test of transactions, locks and foreign keys.

**Symptom.** 35 of 39 children still referred to deleted parents, if `ON DELETE SET NULL` changed their shard key before
another action reached them.

**Cause.** `TableWriter::LockRow` follows a moved row through the global index of the primary key. A hidden key has
none, so the row counted as deleted.

**Fix.** The statement remembers the partitions to which it has moved rows of such a table, and `LockRow` tries them.
That serves all its callers, needs no memory for each row, and stays right when `IGNORE` undoes a move.

**Cost.** A row that is not found takes one call for each of those partitions, which is one for a shard key of one
column.

**Test.** `tests/sql/answers/cascades_of_moved_rows.test`.
