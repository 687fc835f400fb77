# STORED columns differed after MySQL had copied a table

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A session with `time_zone = '+09:00'` wrote a row with `DATE(created) STORED`. After `ALTER TABLE ... MODIFY` of another
column, a MySQL replica had the day in UTC, and Twinleaf the former one. A channel's table differed in the same way.

**Cause.** When MySQL copies a table, it computes all `STORED` columns in the time zone of the `ALTER TABLE`. Twinleaf kept their values.

**Fix.** Twinleaf computes the columns that depend on the zone again for the changes that MySQL 8.4 copies, as a comparison of 70
changes showed them. The log then has the session's zone and `ALGORITHM=COPY`. A channel also uses that MySQL logs a time zone only if
the statement has used it.

**Cost.** Such a change of such a table rewrites its rows. If it would change a key, it fails while the log is on, and stops a channel.
MySQL's rules are copied by hand, and [combined changes](combined-changes-copy-table.md) needed further ones.

**Tests.** `test_stored_column_is_equal_after_changes_in_other_time_zones` for each direction,
`test_rebuild_keeps_a_stored_key_or_is_refused` and `test_rebuild_that_changes_a_stored_key_stops_the_channel`.
