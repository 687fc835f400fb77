# One retryable reply of S3 fails a backup (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** A backup fails with error 1030, and deletes its files, after each of these: `InternalError` inside the status 200
of a completion, `RequestTimeout`, `SlowDown` for 2 s, a lost reply to a completion, and a completion that takes 40 s.

**Cause,** from reading the code. `S3Client::SendOnce` decides by the status alone, `Send` gives up after 0.7 s, and the minimum
speed also applies to completions. `Dispatcher::EndAttempt` repeats no failed task of its own aggregator. Restores use the same
code.

**Test.** No test shows this bug yet.
