# A partitioned aggregator admits a dropped account (open)

**Found by** the author of the [fix for such logins](../fixed/clients/cut-off-aggregator-accepts-login.md).

**Symptom.** A dropped administrator logs in for as long as the network partition lasts, and another account for up to 5 s.

**Cause.** An administrator needs no confirmation, so that somebody can inspect the last surviving aggregator. Other logins share the
result of a poll for 5 s.

**Tests.** `AccountTest.PartitionedAggregatorRefusesADroppedAdministrator` and
`MasterLossTest.DroppedAccountCannotLogInJustAfterAPollOfTheVoters` are expected to fail.
