# RESTORE hung with 6 MB of definitions

**Found by** the independent model-run test of backup and restore.

**Symptom.** The job stayed at `copy rows`, and the statement never returned.

**Cause.** The hidden tables and the job each held the definitions, and the master counted a replaced entry twice
against the catalog's 16 MiB. The owner dropped the error, and waited for the job.

**Fix.** The limit applies to the size after a change, with 2 MiB more for changes that add no entry, such as a job's
progress. The job keeps no second definition: a hidden table has its foreign keys, with internal names for their
databases. An owner that cannot advance its job rolls it back.

**Tests.** `test_restore_of_definitions_that_take_over_half_of_the_catalog` and
`test_restore_of_child_tables_that_take_over_half_of_the_catalog`.
