# A promoted standby lacks three global variables of its source (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `PROMOTE STANDBY`, `log_archive_expire_seconds`, `spare_delay_seconds` and `auto_master_election` have their
defaults. An expiry of 0, which keeps everything, becomes a week, so the new archive deletes the log that older backups need.

**Cause,** from reading the code. `AdoptSourceCatalog` skips the entry `log_archive`, which also holds the expiry. The other two
are settings of the cluster map, which a recovery point lacks.

**Test.** `test_promoted_standby_has_the_archive_expiry_of_its_source` in `tests/cluster/operations/test_standby.py` is expected
to fail.
