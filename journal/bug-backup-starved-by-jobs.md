# Overlapping loads or schema changes starve a backup (open)

**Found by** the independent model-run test of large data volumes.

**Symptom.** Beside eight clients that loaded files of 17 MB, `BACKUP` had not started after 40 s.

**Cause.** A job starts only when all its tables are free at one instant, and polls for that. `DROP DATABASE` and
statements on several tables do the same.

**Open.** Waiting jobs need a queue in the catalog, whose entries end with their aggregator. Not attempted.

**Test.** `test_backup_is_not_overtaken_by_a_later_job` is expected to fail.
