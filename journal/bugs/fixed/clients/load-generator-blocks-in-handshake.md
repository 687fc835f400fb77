# The load generator's TLS handshakes stalled its other connections

**Found by** the rehearsal on [separate machines](../../../design/separate-machines.md).

**Symptom.** The clients of two killed aggregators completed almost nothing for 90 s and 30 s.

**Cause.** The client library blocks during a TLS handshake, which stalled every connection of the same loop. That this explains
all of the rehearsal is an inference.

**Fix.** The handshakes run on worker threads.

**Test.** `test_stalled_tls_handshake_delays_no_other_connection`.
