# A missing record ends the binary log for new snapshots too (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `SHOW BINARY LOG STATUS` gets error 1236 until `log_bin` is turned off and on. The ordinary causes are fixed. From
reading the code, these remain:

- The log that a leaf thread writes during one load, restore or numbering exceeds an eighth of its free disk space.
- A commit cannot read an old row that its branch has not kept, as after a failover of a prepared transaction.
- The thread that indexes the files falls behind the retained logs, or restarts at a file whose records are no longer retained.
  In the simulator, a burst of 24 MB with a retention of 4 MiB ended the log in five of eight runs, without any fault.

**Cause.** Positions are computed only forward from the last stored file, so nothing after a missing record has a number.

**Test.** `BinaryLogGapTest.NewSnapshotGetsAPositionAfterAGap` is expected to fail. It shows the third cause.
