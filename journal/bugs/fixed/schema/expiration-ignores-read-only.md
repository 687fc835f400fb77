# Row expiration ignored `read_only`

**Found by** an independent model-run test of how features interact.

**Symptom.** After the documented move back, the read-only cluster expired its stale copies of rows that the application renewed in
MySQL. MySQL still replicated from it, and lost all of them.

**Cause.** Only sessions tested the variable.

**Fix.** The master tests it before each slice of a pass, and the batches name that catalog version, so the
[barrier of `read_only`](../transactions/write-after-read-only.md) fences them too. The upgrade of legacy collations also waits.

**Cost.** Expired rows stay while the variable is on.

**Test.** `BackgroundWriterTest.NoRowExpiresUnderReadOnly`.
