# Some refusals take seconds (open)

**Found by** the fault checker on 240 nodes.

**Symptom.** Refusals took up to 1.7 s at p99, and 4.7 s while all nodes restarted. A write in flight to a pair that is
lost waits 20 s for error 1180.

**Cause.** Only the write's two leaves know its outcome, and the aggregator waits two failover times for one of them. It has
received the same messages whether they failed before the write or after their sync, so error 1213 could be false at any time. An
earlier error 1180 would be true, but would replace the known outcomes after a restart of a few seconds with unknown ones, which an
application cannot retry. A client that prefers that has its own timeout. The other delays were measured
at a load average of up to 340, and have no diagnosis.

**Independent check of the argument,** by a model-run review by someone who did not write it. It holds for error 1213: no timeout
makes that true, so such a write cannot fail with a retryable error. The 20 s are a choice and no necessity. An earlier error 1180 is safe,
but is not the retryable error of promise 5 either, and would replace the known outcome after each restart of both leaves. So the wait stays.

**Test.** `test_write_to_a_lost_pair_fails_fast` is expected to fail. The others are timings: see `refusal_p99_ms` of
the scenarios `*-with-faults` and `everything-kill` on 240 nodes.
