# The check of a dump's position refused safe dumps

**Found by** an independent model-run test of the fixes to channels, before their release.

**Symptom.** Two kinds of dump that 0.4.0 loads got error 3546: a second dump of the cluster itself while `log_bin` is on, and the
dump of a shard that was split from another one by replication. For the shard, the advice to take a new dump never helped.

**Cause.** `CheckDumpPosition` took every shared UUID for the same source.

**Fix.** The GTIDs of the cluster's own log do not count. A dump with a new UUID can lack known GTIDs of servers that no channel
has followed yet. The error for the remaining cases names a way to load the dump.

**Cost.** Before its channel starts, a second dump of one source is accepted if it comes from a lagging replica that has
transactions of its own. Its GTIDs cannot be told from those of a split shard.

**Test.** `test_dumps_of_split_shards_and_of_the_cluster_itself_are_accepted`.
