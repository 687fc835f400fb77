# A channel misses some differences between its tables and the source's (open)

**Found by** a review of the fixes for [column types](../fixed/replication/channel-ignores-column-types.md) and
[cascades](../fixed/replication/channel-runs-cascades-that-source-lacks.md).

**Symptom.** If a table was defined by hand and differs from the source's, a channel can store other rows without an error:

- The members of an `ENUM` or `SET`, or two columns of one type, have another order, and the source has `binlog_row_metadata = MINIMAL`.
- A child is a MyISAM table at the source, and has a cascading key in Twinleaf. The channel has seen no row of it since it connected.

The channel [detects both](../fixed/replication/channel-ignores-source-definitions.md) if its account has a privilege on the table, and
no later schema change in the log names it. It detects neither while the source refuses its second connection, until it tries again.
It does not examine the engines of a child's own children.

**Cause.** An account with only `REPLICATION SLAVE` cannot read definitions. The sources `ENUM('a', 'b')` and `ENUM('b', 'a')` then send
the same bytes for different rows, so no check can tell them apart. A MySQL replica has the same gap. A refusal would stop every channel
with an `ENUM` under MySQL's default settings. A comparison with Twinleaf's own earlier definition would stop an operator who repeats a skipped
change by hand, and would miss the tables that were created before the channel.

**Tests.** The cases without `can_read_definitions` in `tests/cluster/binary_log/test_source_definitions.py` are expected to fail.
