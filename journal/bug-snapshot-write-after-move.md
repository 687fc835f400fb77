# A snapshot cannot read a partition that it writes after a move (open)

**Found by** the independent model-run check of client histories.

**Symptom.** A REPEATABLE READ transaction takes its snapshot, a partition moves, and the transaction writes there. Its
next plain read of that partition gets error 1213.

**Cause.** The snapshot is on the old primary, and the buffered writes are on the new one. A read needs both.

**Open.** The read would have to carry the writes to the old primary, or a move would have to wait for every snapshot.
Not attempted.

**Test.** `test_snapshot_reads_its_own_write_after_a_move` is expected to fail.
