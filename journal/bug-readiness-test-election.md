# The test of a cut-off aggregator's readiness failed now and then

**Found by** the full test suite.

**Symptom.** `test_aggregator_that_reaches_no_node_is_not_ready` waited in vain for readiness after a leaf had returned.

**Cause.** The test killed three nodes one after another. In between, the remaining aggregator could be elected and
declare that leaf down, which only a master can undo. All 24 failures of a variant with pauses between the kills had
that event.

**Fix.** The test freezes all three nodes before it kills them. Its assertions are unchanged.

**Test.** The test itself.
