# A solo leaf with a damaged block is never replaced

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** A solo leaf returned with one damaged block, and its partner with an intact disk. After 45 s, reads of that block
still got error 1213, and the partner had not caught up. Once the damaged leaf was killed, the partner took over with all rows.

**Cause.** The solo leaf could read no snapshot, and no longer had the log that its partner lacked. A stale copy read the witness log
only as a candidate, which needs a primary that is down or refuses service.

**Fix.** A primary with damaged rows says so in its probes. The stale copy then replays the committed part of the witness log before it
answers, so that the primary's recent log suffices for the rest. Once that copy is in sync, the damaged one leaves the in-sync set as in
any pair. A takeover was rejected, because the damaged leaf must keep serving its intact rows if the witness log has a gap.

**Cost.** The probe has a new field, which release 0.4.0 ignores.

**Test.** `WitnessLogTest.StaleCopyReplacesASoloLeafWithDamagedRows` failed without the fix.
