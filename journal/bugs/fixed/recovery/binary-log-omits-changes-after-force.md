# The binary log omitted changes after a forced recovery

**Found by** a model-run reading of `CommittedLogReader`, and then shown on real processes.

**Symptom.** A binary log that was started after `FORCE` silently lacked transactions, once the returned leaf was primary.

**Cause.** A leaf serves the records of its discarded copies, so that readers can follow a rebalance. The returned leaf's discarded
copy had the lost records. The new history reuses their LSNs, and the reader skipped those as repetitions. The log archive uses the same reader.

**Fix.** The reader returns an LSN again if it has a later epoch, and a request names the lowest epoch that it accepts.

**Test.** `test_log_after_forced_recovery_ignores_the_lost_records_of_a_returned_leaf`.
