# One failover gave error 1180 to an idle aggregator after a clock jump

**Found by** the independent model-run test of the core.

**Symptom.** Minutes after another node's clock had been an hour ahead, a write to a failing leaf got error 1180: "no
longer has its outcome".

**Cause.** A partition knows that a write was not applied if its deleted outcomes are all below the aggregator's timestamp. An
aggregator without requests had not heard of the jump, so its timestamp was below them.

**Fix.** A write that commits in its first round needs a reply of that leaf thread from the last 30 s, and otherwise gets one first.

**Cost.** One more round trip for such a write.

**Test.** `FailureTest.IdleAggregatorKnowsItsOutcomeAfterAnotherClockWasAhead`.
