# A schema change in the database mysql stops a channel (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `TRUNCATE` or `CREATE TABLE` in the source's database `mysql`, as in a load of the time zone tables, stops the
channel, although the manual says that it omits that database.

**Cause,** from reading the code. `ChannelApplier::AddEvent` filters only row events.

**Test.** `test_channel_continues_after_an_ordinary_statement` in `tests/cluster/binary_log/test_channel_differences.py` is
expected to fail.
