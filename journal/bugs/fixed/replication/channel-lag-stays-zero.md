# A lagging channel reported no lag


**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `Seconds_Behind_Source` was 0 at a lag of 30 s.

**Cause.** `BeginBatch` stores the lag inside the transaction that it applies, and `ApplyWhile` stores 0
after a slow batch.

**Fix.** From cluster version 6 on, the stored lag has the time of its write. An idle channel writes it each second, so `SHOW
REPLICA STATUS` adds its age once that reaches 2 s. The channel stores 0 only after a heartbeat that no event follows.

**Cost.** A new connection to an idle source shows `Connecting` for half a second longer.

**Tests.** `test_blocked_channel_reports_its_lag`.
