# A snapshot read a recreated table as empty

**Found by** the independent model-run test of schema changes and loads, and that of clients and connectors.

**Symptom.** After DROP, CREATE and INSERT, an older REPEATABLE READ snapshot got no rows and no error.

**Cause.** A leaf recognizes a newer table by its fence, and a new table has none.

**Fix.** Storage ids only grow, so the aggregator records the next id at the snapshot, and answers error 1412 for a
higher one. CREATE TABLE polls the aggregators before it returns, so that later snapshots know the table. A fence for
new tables was rejected: CREATE TABLE would wait for a lost pair.

**Test.** `ConcurrentSchemaChangeTest.ASnapshotDoesNotReadARecreatedTable`.
