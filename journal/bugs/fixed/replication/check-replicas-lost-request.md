# CHECK REPLICAS waited ten minutes for a lost request

**Found by** the independent model-run test of replication and storage.

**Symptom.** After a short cut between two leaves, the statement gave no result on a healthy cluster.

**Cause.** The primary forwards the request to its replica, and the aggregator does not see a failure of that link.

**Fix.** The primary reports that failure, and the partition's result is `failed`.

**Test.** `CopyCheckerTest.RequestThatIsLostBetweenTheLeavesEndsTheWait`.
