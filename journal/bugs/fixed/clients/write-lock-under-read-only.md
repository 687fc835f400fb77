# read_only admitted LOCK TABLES ... WRITE

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** An account without `SUPER` could take a write lock, and so block a channel. MySQL returns error 1290.

**Cause.** Only statements that write were checked.

**Fix.** A write lock of a permanent table is checked too.

**Test.** `test_read_only_refuses_a_write_lock` failed without the fix.
