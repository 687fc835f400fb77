# The archive joined two histories after all nodes returned to older disks

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** After the whole cluster was reset to snapshots of its disks, a restore and a promotion returned rows of both the
abandoned and the new history, without a warning.

**Cause.** The cluster uses the same LSNs and epochs again. A writer skipped all records up to the archive's last LSN, and
appended the rest.

**Fix.** An object's timestamp bounds those of its records. A writer that finds a later timestamp at an archived LSN marks the
location as abandoned, which stops all writers, and `SHOW LOG ARCHIVE` says so. The archive cannot continue in place, because
standbys have applied the abandoned writes, and its base copies have them. `UNTIL LATEST` now warns whenever the cluster's own
archive does not reach the present.

**Limit.** The check needs the new timestamps to exceed the abandoned ones, so the clocks must not be reset with the disks.

**Test.** `test_archive_ends_when_all_nodes_return_to_older_disks`.
