# A lagging channel reports no lag (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `Seconds_Behind_Source` was 0 at a lag of 30 s.

**Cause,** from reading the code. `BeginBatch` stores the lag inside the transaction that it applies, and `ApplyWhile` stores 0
after a slow batch.

**Test.** `test_blocked_channel_reports_its_lag` in `tests/cluster/binary_log/test_channel_differences.py` is expected to fail.
