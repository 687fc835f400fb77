# A restored parent expired before its children were restored

**Found by** an independent model-run test of backups.

**Symptom.** After `RESTORE TABLE` of a parent with a TTL, its restricted rows were deleted within seconds, so the children of the next
`RESTORE` were orphans. The same happened with a foreign key between two databases.

**Cause.** Only the sessions that load a dump paused the expiration.

**Fix.** A backup records how many foreign keys reference each table with a TTL. If a restore under the original name brings fewer, its
publication stores the [hold of an unfinished load](expiration-during-interrupted-load.md), which ends when that many keys exist. Of a
backup of an earlier release, only the keys within the database are known.

**Cost.** A parent that is restored without its children expires a week late.

**Test.** `ExpirationHoldTest.ARestoredParentWaitsForAllItsChildren`.
