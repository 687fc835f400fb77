# One retryable reply of S3 failed a backup

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** A backup failed with error 1030, and deleted its files, after each of these: `InternalError` inside the status 200
of a completion, `RequestTimeout`, `SlowDown` for 2 s, a lost reply to a completion, and a completion that took 40 s.

**Cause.** The client decided by the status alone, gave up after 0.7 s, and required one byte a second of a completion too.

**Fix.** It repeats a request after S3's temporary error codes and after an incomplete result for 30 s, and after a failure of the
network for 5 s. A completion fails only after 60 s without a byte. If its upload is gone, an object of the right size counts as success.

**Cost.** A statement takes 5 s instead of 0.7 s to fail while the storage refuses connections.

**Test.** `test_backup_and_restore_repeat_requests_after_transient_replies`, with MinIO behind a proxy.
