# Under clock skew, REPEATABLE READ saw later writes

**Found by:** the independent model-run test of recovery and clocks.

**Symptom:** With an aggregator 50 ms ahead, up to 52 of 60 transactions saw an `UPDATE` that was sent after
their first read had returned.

**Cause:** A lazy snapshot was only a timestamp of the aggregator, and leaves that it had not read committed
below it. The review of this bug found that a pinned snapshot had the same fault while its timestamp was on
the way to a leaf with a slow clock.

**Fix:** Lazy snapshots are removed, and a transaction's first read waits until all leaves confirm its
timestamp. Each REPEATABLE READ transaction thus costs two rounds to every leaf thread;
[lazy-snapshots.md](../../../design/lazy-snapshots.md) has the gain that is lost. On paper, a leaf could report the age of
every version that it reads, but each row that was written just before the snapshot would then give error
1213.

**Test:** `SnapshotTest.TransactionMissesALaterWriteOfALeafWithASlowClock`. The order workload of the random
tests, which shift clocks, now checks the same.
