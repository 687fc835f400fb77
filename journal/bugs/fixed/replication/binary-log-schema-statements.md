# Logged schema changes and restores stopped a MySQL replica

**Found by** an independent model-run test of the binary log and the channels, and one of the operator's tools.

**Symptom.** A MySQL 8.4 replica stopped at a renamed referenced column, a replaced column with its index, an added time in the
primary key, a view that was renamed with its table, two new full-text indexes, an `AUTO_INCREMENT` column that begins no index,
a repeated constraint name and a row of over 65,535 bytes. `RESTORE` stopped it with nested or invalid views, and with a table
beside its original.

**Cause.** `schema_statements.cc` compared the texts of definitions table by table, ordered views by sources that a restored
view lacks, and ignored MySQL's limits.

**Fix.** From cluster version 6 on, it drops the constraints of all tables first and adds them last, repeats an index whose
column is replaced, and plans each view to find its sources. `mysql_definition.h` adapts both definitions to MySQL before they
are compared. That needs no stored state, and refuses nothing that works without a replica.

**Cost.** The replica can have other constraint names, a further index, or `TEXT` for `VARCHAR`. It lacks a view that was
invalid when it was restored. [Other limits of MySQL](../../open/definition-exceeds-limits-of-replica.md) still stop it.

**Tests.** `test_replica_accepts_the_logged_changes`.
