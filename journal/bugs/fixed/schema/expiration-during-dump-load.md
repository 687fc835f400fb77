# Rows expired while a dump was loaded

**Found by** an independent model-run test of background jobs.

**Symptom.** A source kept 300 expired carts, because orders restricted them. After `mysqldump | mysql`, the copy had no carts and 300
orders without one.

**Cause.** A dump creates and fills a parent, with its TTL, long before the children. The first pass ran between the two.

**Fix.** A connection without foreign key checks pauses the expiration of the tables that it creates, and of the parents whose families
it inserts into. The pause is a table lock on a resource that only expiration writes, so it drains a running pass and survives the master.
It ends 30 s after the last such connection has ended or restored the checks, which bridges loaders with several connections.

**Cost.** The first such statement waits for the lock. An application that keeps inserting into a parent with a TTL, or into its
children, without foreign key checks looks like a load and delays that table's expiration for as long.

**Test.** `BackgroundWriterTest.ADumpKeepsParentsUntilItsChildrenAreLoaded` and `ALoadOnSeveralConnectionsKeepsParents`.
