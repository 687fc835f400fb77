# A promoted standby lacked three global variables of its source

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `PROMOTE STANDBY`, `log_archive_expire_seconds`, `spare_delay_seconds` and `auto_master_election` had their
defaults. An expiry of 0, which keeps everything, became a week.

**Cause.** The promotion skipped the catalog entry `log_archive`, which also holds the expiry. The other two are settings of the
cluster map, which a recovery point lacked.

**Fix.** A recovery point has both settings. The promotion copies each of the three unless the standby's differs from the default.

**Cost.** Two fields in each point. The points of release 0.4.0 lack them, so they give only the expiry.

**Test.** `StandbyTest.PromotionAddsTheGlobalVariablesThatTheStandbyHasNotSet`, and
`test_promoted_standby_has_the_archive_expiry_of_its_source`.
