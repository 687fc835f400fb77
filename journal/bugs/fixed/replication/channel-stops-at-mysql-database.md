# A schema change in the database mysql stopped a channel


**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `TRUNCATE` or `CREATE TABLE` in the source's database `mysql`, as in a load of the time zone tables, stops the
channel, although the manual says that it omits that database.

**Cause.** `ChannelApplier::AddEvent` filters only row events.

**Fix.** A statement is omitted if all objects that it changes are in `mysql` or `sys`. Its tokens decide that, so Twinleaf need
not support it. A table that moves out of these databases still stops the channel.

**Cost.** None.

**Tests.** `test_schema_changes_of_system_databases_are_omitted`.
