# Input over TLS had no backpressure

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** `LOAD DATA LOCAL` of 40 MB had not ended after 60 s, against 0.7 s without TLS, and other sessions of the thread
waited. Pipelined statements stalled too.

**Cause.** The stream resumed its socket whenever the handler asked for the next packet, although decrypted input was waiting.
That backlog grew without a limit, and was copied for each packet.

**Fix.** The socket resumes only once the handler has had all decrypted input. A load of 100 MB then took 0.9 s.

**Test.** `TlsStreamTest.TransportStaysPausedUntilTheDecryptedInputIsConsumed` failed without the fix.
