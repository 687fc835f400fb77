# Detaching or stopping a leaf ended the snapshots on it

**Found by** a model-run test that compared REPEATABLE READ transactions with a model during `DETACH LEAF`.

**Symptom.** 5 of 722 transactions got error 1213: "the transaction's snapshot is not available".

**Cause.** The map marks a leaf as down once it has handed over. An aggregator with a request in flight then closed its
link, as after a failure, and the leaf dropped all snapshots of that link.

**Fix.** A detached or stopping leaf without primaries keeps its links. If it has really failed, they time out.

**Test.** `TransactionFailureTest.SnapshotSurvivesADetachDuringItsReads`.
