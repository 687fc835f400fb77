# A gap in the binary log makes all later positions unreadable (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** Directly after `REMOVE LEAF`, `SHOW BINARY LOG STATUS` gets error 1236, because the current file began on the
removed leaves. If the aggregators restart before the next file, the error stays. A log that is turned on within seconds of an
upgrade from 0.2.0 or 0.3.0 has the same error.

**Cause,** from reading the code. `Indexer::IndexStream` restarts at the last stored file, and positions are computed only
forward from there. After an upgrade, `LogCursor::AddRecord` probably finds no typed record before the start, and reports a gap.

**Test.** No test shows this bug yet.
