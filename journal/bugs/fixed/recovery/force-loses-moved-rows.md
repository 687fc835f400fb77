# FORCE lost or doubled rows whose key was updated

**Found by** the independent model-run test of the repair after `FORCE`.

**Symptom.** A row from before all failures vanished if an `UPDATE` or `REPLACE` had moved it to a forced partition, and
existed twice if it had moved away.

**Cause.** A move is a deletion in one partition and an insertion in another, and `FORCE` took back only one of them. No
surviving disk had the row, or knew which two keys belonged together.

**First attempt.** While a partition had a stale copy, another pair recorded the last event of each of its keys. That
works only if no move is missing, and four kinds were: one that commits before the failure is known, one after the time of a
forced old disk, one whose record's pair is forced too, and one that a leaf runs alone. Recording all moves that way would
make healthy pairs depend on a third one, and would still miss the last two kinds.

**Fix.** A row gets an identity at its first move: the key that it had. Each move passes that on, and stores the row in
the partition that it leaves. So only the partitions of the transaction are involved, and a move that both sides have lost
needs no record. The repair finds each row's last surviving move, deletes the row from any earlier key, and inserts it if
the target has missed that move. If a lost write had freed that key, the older row goes to the side table. To keep that
rare, as after `SET id = id + 1`, moves within a pair that is known to be stale are still stored on another pair.

The master deletes entries after 24 hours, unless a copy is stale. They have their own allowance in a transaction's limits,
because a first version gave error 1197 for half as many rows.

An independent test of this fix filled both disks of a pair with 4,000 `REPLACE` statements on 50 rows, because each gave its
row a new generated key. So `REPLACE` stores the row only during an outage, and the same holds for any move on a leaf that
is low on space. Each reply of a leaf reports that, and the aggregator decides for both sides of a move. Deleting entries
earlier would have been no bound, since only a compaction frees their space.

**Cost.** On a healthy cluster too, a move writes two more entries within a partition. Between partitions it writes four,
one of them with the row, and takes one more round trip. They need the leaf's memory budget until the commit, and disk
space for 24 to 30 hours. In one run on a busy machine, with two leaves of 512 MiB and rows of two integers, moving one row
took 3.1 ms instead of 2.3, and 100,000 rows 1.9 s instead of 0.4. One statement of 200,000 rows exceeded the budget, where
400,000 had fitted. In the independent test, 500,000 earlier moves made a repair take 9 s instead of 1.1 s.

**What no fix can restore.** In these cases, the only copies of a row were on two disks that are both given up:

| Case | Why it stays |
|---|---|
| The forced disk is over 24 hours old | Without a limit, every move would take space for ever |
| `REPLACE`, or a leaf that is low on space, has moved the row before a copy was known to be stale | The entries could fill the disk |
| `ALTER TABLE` has moved the row, after the time of a forced old disk | Each key change of a healthy cluster would have to keep the whole table twice for a day |
| `ALTER TABLE` has moved the row while two pairs were stale, both are forced, and a column of the new key was updated | One of them can hold the other's record of where the row went. Every pair would need every record |

Retained logs do not help. The survivor's log has only the deletion of a row that has left, and it reaches back less far
than the entries, which are now called key change records. So `FORCE` reports each of these cases itself, as `moved_rows` in
`information_schema.DATA_LOSS`, with the table and the interval. Only an archive of the lost pair's log could restore the rows.

**Test.** `MovedRowModelTest`, `ForcedRecoveryModelTest`, `ForcedRecoveryTest` and tests/cluster/recovery/test_forced_recovery.py.
The reports are checked there, in `TablesWhoseMovesHaveNoRecordsAreReported`, and in
`MovedRowsSurviveAnOldDiskWithinTheRetentionAndAreReportedAfterIt`.

**Independent check.** A model-run review that had not written this argument found that it holds at the time of `FORCE`: in each case,
no remaining disk has the row. It does not show that the loss cannot be prevented. The first three cases are limits on disk space, and
the fourth is one on the number of copies of a record. `TablesWhoseMovesHaveNoRecordsAreReported` now has an expected failure for the rows
that `ALTER TABLE`, `REPLACE` and a leaf that is low on space have moved. With complete witness logs, `CompleteLogModelTest` lost and
changed no row in 300 seeds of the same workload.
