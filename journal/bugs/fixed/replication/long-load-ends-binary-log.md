# A large or slow load ended the binary log

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `LOAD DATA` was acknowledged, but a reader without lag got error 1236 and none of its rows. With the default
retention and `--memory-limit 512mb`, one file of 1 GB sufficed.

**Cause.** `EmitEarlierRows` reads the leaves' logs again from the start of the job, and nothing retained them. `RESTORE` and
the numbering of rows use the same function.

**Fix.** From cluster version 6 on, the catalog lists the periods of such jobs. A leaf retains the start of a period as long as
it retains the end.

**Cost.** The retained logs can exceed `--log-retention-size`, up to an eighth of the free disk space for each thread. [Beyond
that](../../open/binary-log-cannot-skip-a-gap.md), the log still ends, because a full disk would stop the writes.

**Tests.** `test_log_has_a_load_that_outlasts_the_retention` and
`CommittedLogReaderTest.RetainsTheStartOfAPeriodAsLongAsItsEnd`.
