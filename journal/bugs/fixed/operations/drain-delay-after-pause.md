# A pause ended the drain delay

**Found by** the independent model-run test of the code against its libraries and the kernel.

**Symptom.** SIGSTOP and SIGCONT after SIGTERM made the aggregator refuse clients at once.

**Cause.** `sigtimedwait` fails with `EINTR` after a stop, which was taken for the timeout.

**Fix.** The delay starts again.

**Test.** `test_pause_does_not_end_the_drain_delay`.
