# A cluster with a lost pair was said to survive the loss of any zone

**Found by** an independent model-run test of the status page.

**Symptom.** After the loss of one leaf, the status page says "no". After the loss of its partner too, it says "yes",
`SHOW FAILURE DOMAINS` says `YES` for every domain, and `failure_domains_critical` is 0. The same happens after the loss of most
voters.

**Cause.** `failure_domains.cc` counts only partitions with exactly one holder. It reads only the cluster
map, which nobody updates without a master.

**Fix.** The analysis counts only the nodes that answer. While a partition has no copy, no loss is survivable.

**Test.** `test_cluster_is_not_said_to_survive_every_loss` and `ClusterCommandTest.NoLossIsSurvivableWithoutMostVoters` failed
without the fix.
