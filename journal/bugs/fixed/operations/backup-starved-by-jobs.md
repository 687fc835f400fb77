# Overlapping loads or schema changes starved a backup

**Found by** the independent model-run test of large data volumes.

**Symptom.** Beside eight clients that loaded files of 17 MB, `BACKUP` had not started after 40 s.

**Cause.** A job started only when all its tables were free at one instant, and polled for that. `DROP DATABASE` and
statements on several tables did the same.

**Fix.** Such a statement stores a queued job, which keeps later jobs from its tables, and replaces it with the real job
in one catalog change. Queued jobs are served by id and end with their aggregator. The cost is that a later change of
a free table now waits too.

**Tests.** `test_backup_is_not_overtaken_by_a_later_job` and
`ConcurrentSchemaChangeTest.AChangeOfSeveralTablesIsNotOvertakenUntilItIsKilled`.
