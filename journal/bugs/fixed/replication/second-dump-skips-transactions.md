# After a second dump, a channel skipped transactions

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** After the dump of a rehearsal was loaded again, or one table was copied again, rows were missing without an error.

**Cause.** The dump's GTIDs were added to the known ones, although the tables then had different positions.

**Fix.** `CheckDumpPosition` refuses an overlapping dump with MySQL's error 3546, unless it has the known position, or is newer
and the cluster has no rows. It recognizes a dump by `sql_log_bin = 0`, because the documented way to skip a transaction also adds
an overlapping set. Resetting the GTIDs for an older dump was rejected: the retained job of a schema change would make the channel
skip that change.

**Cost.** A newer dump that replaces all rows of its source needs one more statement if the cluster has any rows. The error names
it.

**Tests.** `test_second_dump_is_refused_if_a_channel_would_skip_transactions`.
