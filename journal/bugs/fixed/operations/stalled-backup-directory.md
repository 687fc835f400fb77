# A stalled backup directory prevented every failover

**Found by** the independent model-run test of large commits, loads and many tables.

**Symptom.** A dead leaf's partitions got error 1213 until the directory answered again.

**Cause.** Backup files and the voters' state files shared 16 workers.

**Fix.** Backup files have workers of their own.

**Test.** `test_stalled_backup_directory_delays_no_failover`.
