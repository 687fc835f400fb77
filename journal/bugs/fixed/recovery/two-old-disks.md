# An acknowledged tail was cut off unsaved

**Found by** the independent model-run test of replication and storage.

**Symptom.** A leaf and the only aggregator returned with old disks. The partner then lost its last acknowledged row,
and saved nothing.

**Cause.** A replica learns of commits late, so the row was in its tail, which a later epoch superseded.

**Fix.** A copy is saved and rebuilt if its primary has restarted without it and lacks its tail. That costs a file and a
snapshot. After a plain failover, the promoted copy has run throughout, which proves that no client saw the tail; it is
still cut off. The old disks serve until the partner returns, since no running node knows more than they do.

**Test.** `RestartTest.TailThatARestartedPrimaryLacksIsSaved`.
