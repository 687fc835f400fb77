# A dropped account logged in after a restart without a master

**Found by** an independent model-run test of the promises.

**Symptom.** All nodes were killed just after `DROP USER` and `DROP TABLE`, and restarted without the master. An aggregator that had missed
both admitted the account and listed the table.

**Cause.** Logins and listings trusted the maps of a majority of the voters. A change is acknowledged once the voters have accepted it,
which is before they save its map. [Saving at once](leaf-voters-save-map-late.md) only narrowed that window.

**Fix.** Both use `SynchronizeMapWithVoters`, which compares the map with the durable accepted values. Applying that rule to every poll was
tried and rejected: a master often dies with an uncommitted value, and map counters, which wait for saved maps themselves, would then stop
until an election.

**Cost.** While there is no master and the voters hold an undecided value, a login needs an available partition, and a listing needs all
partitions. Otherwise they fail with 1213.

**Test.** `MasterLossTest.DroppedAccountCannotLogInAfterAPowerLoss` failed without the fix.
