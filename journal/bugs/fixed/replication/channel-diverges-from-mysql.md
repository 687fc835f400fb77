# A channel from MySQL diverged without an error

**Found by** reading the decoder of query events, and then comparing 26 short scripts between MySQL 8.4 and a cluster that followed it.

**Symptoms.** Eleven of the scripts ended with different rows or answers:

- `ALTER TABLE` computed other values: a later `CURRENT_TIMESTAMP`, a `TIMESTAMP` in the wrong zone, a default in the wrong character
  set, or a new number for the id 0. A new database ignored `collation_server`.
- A deletion cascaded through `REFERENCES` in a column definition, or through a key of a MyISAM table. MySQL ignores both.
- In a table without a key, the deletion of the JSON value `1.0` could remove `1`.

`Last_SQL_Error` also named the whole batch, or only the transactions before an undecodable one. An operator who skipped those lost them.
And with `IGNORE_SCHEMA_CHANGES`, a `TRUNCATE` left its rows.

**Cause.** MySQL logs a schema change as text with the settings of its session. The decoder read only the first two of those settings.

**Fix.** `SourceStatement` applies the settings that Twinleaf has. It stops the channel if the statement depends on one that Twinleaf lacks.
Stopping at every statement with such a setting was rejected, because they are usually set for a whole server. A failed batch is repeated
one transaction at a time. `CREATE TABLE ... SELECT`, which stopped the channel with a misleading error, is now applied.

**A second cause** appeared when the scripts ran again. A GTID commits together with rows, but after a schema change. So the appliers before and
after a restart of the channel could both run that change, and a late `TRUNCATE` would delete newer rows. A lock cannot exclude an applier whose
aggregator has paused. The token of the schema job is therefore derived from the GTID, and a second applier waits for the job of the first.

**A third cause** was that the catalog kept only the last 100 jobs. After `STOP REPLICA` during a `RENAME TABLE` that exchanges two tables, and
210 other schema changes, `START REPLICA` exchanged the tables back. A job now has hashes of its source's UUID and of its statement, and the jobs of
each source's last statement are never deleted. A later statement of that source proves that the earlier GTID has committed. Releasing the job
after that commit was rejected, because it needs a second change of the catalog, which can fail as well. The price is one job for each source.

**Tests.** `tests/cluster/binary_log/test_migration.py` has a test for each symptom, which failed before the fix.
