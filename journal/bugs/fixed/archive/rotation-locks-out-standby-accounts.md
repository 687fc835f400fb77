# The documented rotation of the secret locked out a standby's own accounts

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** After the last step, `root` could log in to the standby only over TLS.

**Cause.** The manual said to run `ALTER INSTANCE ROTATE PASSWORD KEY` only in the source, so the standby's own verifiers kept
the old secret.

**Fix.** The manual says to run it in each cluster. The finder's control run, which does that, keeps all logins.
