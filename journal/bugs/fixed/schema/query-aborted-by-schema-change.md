# Any schema change aborted queries that were sending rows

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** `ALTER TABLE ... COMMENT` ended a running join with error 1213.

**Cause.** The query's later reads met the fence, although their snapshot was older.

**Fix.** A read is compared with the fences as of the sealing of its snapshot.

**Test.** `ConcurrentSchemaChangeTest.AQueryThatHasSentRowsFinishes`.
