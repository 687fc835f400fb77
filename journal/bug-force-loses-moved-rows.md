# FORCE lost or doubled rows whose shard key was updated (partly open)

**Found by** the independent model-run test of the repair after `FORCE`.

**Symptom.** A row from before all failures vanished if an `UPDATE` had moved it to a forced partition, and existed twice
if it had moved away.

**Cause.** A move is a deletion in one partition and an insertion in another, and `FORCE` took back only one of them. No
surviving disk had the row, or knew which two keys belonged together.

**Fix.** While a partition has a stale copy, each move from or to it also stores a record on another pair, in the same
transaction. The repair replays the latest record of each key, and notes that in the repaired partition. Moves within
the stale pair are recorded too: after `SET id = id + 1`, a replayed row would otherwise overwrite its neighbour. The
master deletes the records once no copy is stale. Refusing such updates during an outage would have stopped applications
whenever one leaf is down.

An independent test of this fix lost 41 of 200 rows that `REPLACE` had moved, which now stores the records too.
It also got error 1197 for half as many rows as before. So the records have an allowance of twice a partition's limits,
and are spread over the partitions; they still need the leaf's memory budget.

**Cost.** During an outage, such a transaction writes the row twice, and can involve one more pair. A key change stores
that pair's rows once more.

**Still open.** Three kinds of move have no record:

| Move | Why it stays |
|---|---|
| Its statement ran before the copy was known to be stale, and it committed afterwards | Recording every move would make healthy clusters pay, and depend on a third pair. Aborting the commit would give errors during planned restarts |
| It precedes a forced old disk, or the record's pair is forced too | No other node can have the row |
| It changes only primary key columns outside the shard key, before or after another move | The leaf runs it alone. Through the aggregator, large updates would exceed the limits of locking reads |

**Test.** `ForcedRecoveryTest.OlderRowsOutlastUpdatesOfTheirShardKey`, its neighbours and `ForcedRecoveryModelTest`. The expected failures
are in tests/cluster/test_forced_recovery.py.
