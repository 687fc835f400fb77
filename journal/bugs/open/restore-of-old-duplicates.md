# A backup with duplicates from an earlier release cannot be restored

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** After a `FORCE` in commit fbb7d93 had damaged a unique key, it took a duplicate. `BACKUP` succeeded, and
`RESTORE` got error 1062.

**Cause,** from reading the code. `BACKUP` knows only of duplicates that a repair has marked, and the merge of the
restore fails the whole job.

**Open.** No fix was tried. `RESTORE` could publish the key with `has_duplicates`, as the repair does.

**Test.** None yet.
