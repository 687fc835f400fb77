# A missing record ends the binary log for new snapshots too (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `SHOW BINARY LOG STATUS` gets error 1236 until `log_bin` is turned off and on. The ordinary causes are fixed. From
reading the code, these remain:

- The log that a leaf thread writes during one load, restore or numbering, or that the indexer has yet to read, exceeds an eighth of
  the free disk space.
- A commit cannot read an old row that its branch has not kept, as after a failover of a prepared transaction.

**Cause.** Positions are computed only forward from the last stored file, so nothing after a missing record has a number.

**Test.** `BinaryLogGapTest.NewSnapshotGetsAPositionAfterAGap` is expected to fail. It shows the first cause.
