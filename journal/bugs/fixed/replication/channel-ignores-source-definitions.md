# A channel missed another order of columns, and a MyISAM child

**Found by** a review of the fixes for [column types](channel-ignores-column-types.md) and
[cascades](channel-runs-cascades-that-source-lacks.md).

**Symptom.** A channel stored other values if a table was defined by hand with another order of columns or `ENUM` members. It deleted
the rows of a child that is a MyISAM table at the source and has a cascading key in Twinleaf.

**Cause.** With `binlog_row_metadata = MINIMAL`, events have neither names nor members, and they never have the engine of a child.

**Fix.** At a table's first row, and after each statement that names it, the channel reads `information_schema` on a second connection.
That definition can be newer than the row. So after a difference, the channel reads the rest of the log, and stops only if no statement
there names the table. It omits the cascades to a MyISAM child, which it also recognizes by the `COMMIT` statement after its rows.

**Cost.** One short connection for each table, and a second read of the backlog after a difference. An account
[without a privilege on the table](../../open/channel-misses-differences-of-tables.md) sees no definition.

**Tests.** `tests/cluster/binary_log/test_source_definitions.py`.
