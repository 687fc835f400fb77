# REMOVE LEAF or a recent upgrade made the binary log unreadable

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** Directly after `REMOVE LEAF`, `SHOW BINARY LOG STATUS` got error 1236. If the aggregators restarted before the next
file, the error stayed. A log that was turned on within seconds of an upgrade from 0.3.0 had the same error.

**Cause.** Positions are computed forward from the start of a file. That start was on the removed leaves, or before the first
record with a ceiling.

**Fix.** With a binary log, the master keeps a leaf in the map for 25 s after its last copy has left, and `REMOVE LEAF` waits
for that. `StartBinaryLog` chooses only a start that it has been able to read.

**Cost.** `REMOVE LEAF` takes 25 s longer with a binary log. Turning the log on also waits for transactions in doubt.

**Tests.** `NodeRemovalTest.LeafStaysWhileTheCurrentFileOfTheBinaryLogNeedsIt` and
`test_log_that_starts_directly_after_an_upgrade_is_readable`.
