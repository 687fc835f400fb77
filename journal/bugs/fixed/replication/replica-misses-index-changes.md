# A replica ignored the visibility of an index, or stopped at a full-text index

**Found by** an independent model-run test of the binary log, with generated changes of indexes.

**Symptom.** An index of a table with a primary key stayed visible on a MySQL replica after `ALTER INDEX ... INVISIBLE`. A replica stopped with
error 1795 if one statement widened a column of a full-text index and added another such index.

**Cause.** MySQL ignores `DROP` and `ADD` of an index that differs only in its visibility. It builds the full-text index of a changed column again,
and can build only one at a time.

**Fix.** The log has `ALTER INDEX` for all tables, and adds the second full-text index in a statement of its own.

**Cost.** None.

**Test.** `test_replica_has_the_indexes_of_the_cluster`.
