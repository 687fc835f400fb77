# A test ran `FORCE` before the master knew of the partner

**Found by** a run of `test_force_fetches_the_witness_logs_of_an_earlier_release`, which found 27 of 50 rows.

**Symptom.** The test failed in 5 of 80 repetitions.

**Cause.** The test was wrong. It ran `ATTACH LEAF ... FORCE` as soon as the stale leaf refused service, which can precede the partner's first
heartbeat. The witness logs continue the partner's copy, and the manual requires that partner to run. `FORCE` reported the loss.

**Fix.** The test waits until no leaf is offline. Its assertions are unchanged, and it passed 112 of 112 repetitions.

**Cost.** None.
