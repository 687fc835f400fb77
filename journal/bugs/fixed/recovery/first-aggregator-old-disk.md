# The first aggregator's initial disk started a second history

**Found by** the independent model-run test of replication and storage.

**Symptom.** On the disk that `twinleaf init` had left, and with one new leaf, the aggregator acknowledged 40 accounts.
Once the other nodes had started, tables and accounts were missing.

**Cause.** Any node confirmed a sole voter. Nodes compared only version numbers, so they applied the deltas of one
history to the other.

**Fix.** Only a leaf with partitions confirms a sole voter, if the map has or announces any. Requiring that always
refused account changes on a new cluster with one leaf. With enough new leaves, that disk cannot be told from a new
cluster. So the map records its last 16 terms: a delta fits only its own history, and a node exits instead of adopting a
map that lacks catalog changes of its own. Either side may be the one that exits.

**Test.** `InitialDiskTest` and `TermHistoryTest`.
