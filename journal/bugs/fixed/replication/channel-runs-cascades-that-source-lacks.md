# A channel ran cascades that its source did not

**Found by** an independent model-run test of the binary log and the channels, and one of feature interactions.

**Symptom.** A channel deleted children that MySQL kept: in MyISAM tables, after `DROP FOREIGN KEY` of a generated name, and after
a parent was renamed with `ALGORITHM = COPY` under `foreign_key_checks = 0`.

**Cause.** MySQL does not log cascades, and Twinleaf had other keys than the source. It guessed the engine from the words of one
statement, created keys for `REFERENCES` in a column definition, and always moved keys with a renamed parent.

**Fix.** MySQL 8 logs an XID only with the schema changes and transactions of InnoDB. So a referential action in a statement
without one stops the channel, and a transaction without one runs no cascade. That needs no stored engine, and also covers tables
from a dump and `default_storage_engine`, which is not logged. `REFERENCES` in a column definition is removed, and an unnamed key
of another engine becomes an index, so generated names equal the source's. A rename that may rebuild the parent of a referential
action stops the channel. The first attempt required `foreign_key_checks = 0` for that, but MySQL 8.4 also loses the cascade with
checks on and with `FORCE`, while `SHOW CREATE TABLE` shows the new name.

**Cost.** Such a rename with a second clause and without `ALGORITHM = INSTANT` stops the channel even if MySQL has not rebuilt the
table.

**Tests.** `test_foreign_key_that_differs_at_the_source_stops_the_channel` and
`test_channel_runs_only_the_cascades_of_the_source`.
