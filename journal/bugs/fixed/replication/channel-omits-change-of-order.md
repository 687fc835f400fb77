# A channel stored other values after it had omitted a change of an order

**Found by** a review of the fix for [column types](channel-ignores-column-types.md).

**Symptom.** With `IGNORE_SCHEMA_CHANGES = 1`, the source reordered the members of an `ENUM`, or two columns of one type. The
channel then stored other values without an error.

**Cause.** Row events have neither members nor names under MySQL's default of `binlog_row_metadata = MINIMAL`.

**Fix.** The channel compares each omitted `CREATE TABLE` and `ALTER TABLE` with its own table. While an order differs, it does not
store the change's GTID, so a new connection compares again. It stops only if a row of that table arrives, because the shards and
Twinleaf can make one change in any sequence.

**Cost.** `Executed_Gtid_Set` lacks the change until Twinleaf has made it. Tables that [differ from the
start](channel-ignores-source-definitions.md) need another check.

**Tests.** `test_omitted_change_of_an_order_stops_the_channel_at_the_next_row` and `test_omitted_change_of_an_order_can_be_made_later`.
