# No master appeared once all aggregators had empty disks

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** Every login was refused, although all leaves ran.

**Cause.** Only a master registers a node, and only a registered aggregator stood for election or accepted clients. The
leaves did not dial an address that their map gave to another node.

**Fix.** Nodes without a master dial the join addresses of silent nodes. An aggregator with the name of one in the map
stands for election after 3 s, and accepts logins while there is no master, so that `FORCE` can be sent. Those
connections are closed once it has joined, because their ids are not unique.

**Test.** `ClusterCommandTest.OnlyAggregatorBecomesTheMaster*` and `AggregatorWithAnEmptyDisk*`.
