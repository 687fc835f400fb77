# A snapshot could not read a partition that it wrote after a move

**Found by** the independent model-run check of client histories.

**Symptom.** A REPEATABLE READ transaction took its snapshot, a partition moved, and the transaction wrote there. Its
next plain read of that partition got error 1213.

**Cause.** The snapshot is on the old primary, and the buffered writes are on the new one. A read needs both.

**Fix.** Before such a read, the coordinator copies the new writes to the old primary, in the order of their undo log. A
rollback of copied writes starts the copy again. A move cannot wait for snapshots instead: each of them pins every
partition, so they overlap all the time.

Any change of the catalog also failed all reads of a moved partition. Now only those of a table that has changed fail, with error 1412
as without the move.

**Cost.** Up to three more round trips for such a read, two for each further 256 KiB, and the copy's memory.

**Tests.** `SnapshotTest.TransactionReadsWhatItWritesAfterAMove`, `SnapshotTest.MovedPartitionRefusesOnlyTablesThatMayHaveChanged` and
`test_snapshot_reads_its_own_write_after_a_move`.
