# Statements that were accepted without their effect

## Problem
`LOCK TABLES` returned a warning in place of a lock, and [a dump tool did not read it](../bugs/fixed/clients/lock-tables-locked-nothing.md).
To find its relatives, a model read the grammar rules of statements for tokens that are consumed and dropped, the table of
system variables for values that are only stored, and the places outside expressions that add a warning.

The rule: implement the effect if a result or a guarantee depends on it. Accept the syntax if Twinleaf's behaviour is at least as strict.

## Now implemented
| Syntax | What depended on it |
|---|---|
| `LOCK TABLES` | [Exclusion](table-locks.md) |
| `LOCK = SHARED` and `LOCK = EXCLUSIVE` in `ALTER TABLE`, `CREATE INDEX` and `DROP INDEX` | No write, or no access, during the change. Any other word was accepted too |
| `lock_wait_timeout`, also in a `SET_VAR` hint | The bound of a wait for a table lock |
| `interactive_timeout` | The idle transaction of a forgotten terminal kept its row locks for the longer `wait_timeout` |
| `sql_notes` | Drivers that raise on any warning set it around `DROP TABLE IF EXISTS`. A statement with over 64 conditions keeps its notes |
| An account statement or `SET GLOBAL` that an aggregator has missed | It returned a plain OK. It [now names that aggregator](../bugs/fixed/clients/cut-off-aggregator-accepts-login.md) |

## Kept
| Syntax | Why nothing depends on it |
|---|---|
| `unique_checks = 0`, `READ UNCOMMITTED`, `ENGINE = MyISAM` or `MEMORY`, `max_sort_length`, `innodb_strict_mode` | They permit weaker behaviour, and do not promise it |
| `LOW_PRIORITY`, `HIGH_PRIORITY`, `DELAYED`, `QUICK`, `CONCURRENT`, `DISABLE KEYS`, `USING HASH`, `CASCADE` and `RESTRICT` of `DROP` | InnoDB ignores them too |
| Buffer sizes, `optimizer_switch`, optimizer hints, `sql_buffer_result`, `ROW_FORMAT` and other storage options, `ALTER TABLE ... FORCE` | They change only speed or space |
| `ALGORITHM = INPLACE` of `ALTER TABLE`; `lock_wait_timeout` while a schema job waits for transactions | Tools use them to avoid blocking a table, and every job is online |
| `FLUSH PRIVILEGES`, `LOGS`, `STATUS` and plain `TABLES` | Nothing is cached, rotated or counted per session |
| `sql_log_off`, `long_query_time` | There are no such logs |
| `sql_warnings` | It adds only an information string to a single-row `INSERT` |
| `net_read_timeout` | `net_write_timeout` bounds the waits in both directions. Honouring it would halve that default |
| `ANALYZE`, `OPTIMIZE` and `CHECK TABLE` | Their result row says that nothing was done, as for MySQL's engines that lack them |
| `WITH CONSISTENT SNAPSHOT` after the session has chosen `READ COMMITTED` | MySQL ignores it too, with a warning |
| A `DEFINER` that does not exist, or that the account may not name | The creator becomes the definer, so that dumps of other servers load. The view then reads only what its creator can |
| The warnings of cluster statements that partitions still move, and of `SHOW PROCESSLIST` that an aggregator is missing | The effect continues, or the result is partial by nature |
