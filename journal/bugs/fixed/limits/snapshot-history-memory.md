# The history for REPEATABLE READ snapshots had no limit in bytes

**Found by** the fault checker on 240 nodes, and reduced by an independent model-run test of the storage on a leaf.

**Symptom.** Short read-only transactions beside updates of 30 KB rows took both leaves to 352 to 470 MiB of 128. With rows
of 40 KB, over 90% of the updates got error 1041.

**Cause.** `ShardHistory` kept every commit of up to 64 KiB for 3 s, and charged the total to the statements' budget twice a
second.

**Fix.** The history is charged as it grows, and has a quarter of the budget. From a quarter of that limit on, a commit of over
2 KiB starts a segment instead of being kept, which loses no state. A commit that is applied out of timestamp order must be
kept, so at the limit the oldest segments go; those of unregistered snapshots [only if the budget is full](bulk-update-ends-snapshots.md). Dropping segments alone
would have left some tens of milliseconds of history in this load. The same load now peaks at 65 MiB, without an error.

**Cost.** One snapshot of the row store for each such commit. If commits fill the budget in about 1 s,
snapshots can fail before they register. The states of registered snapshots
are outside the limit; each has about one segment.

**Test.** `LimitedHistoryTest`.
