# Rows stay locked if a commit loses a pair and its aggregator (open)

**Found by** a model-run review of the promises against the manual.

**Symptom.** The transaction's rows on healthy pairs stay locked until the lost pair returns.

**Cause.** A transaction is committed once all participants have prepared. The survivors cannot tell a lost pair that
had prepared, so that the client may have its acknowledgement, from one that had aborted.

**What is unavoidable.** With that commit point, either guess can break atomicity or durability, so they must wait.
Another commit point would avoid it: a decision stored on a majority of the voters before the acknowledgement. That adds
a round and a sync to every commit of several partitions, and blocks in turn without that majority. Not attempted.

**Test.** `test_healthy_pair_frees_the_rows_of_a_commit_that_lost_its_aggregator` is expected to fail.
