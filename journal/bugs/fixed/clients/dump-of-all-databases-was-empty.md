# mysqldump --all-databases wrote an empty dump

**Found by** an independent model-run test of upgrades and backups.

**Symptom.** MySQL 9's program wrote no database, and exited with 0.

**Cause.** It postpones every database until it meets `mysql` in `SHOW DATABASES`, which omitted that name.

**Fix.** A session that has assigned `information_schema_stats_expiry`, as that program always does, sees `mysql` as a database without
tables, whatever its privileges. The program's name would not do, because a proxy can hide it, and listing `mysql` for everybody would break
scripts that back up each listed database. The variable `innodb_stats_auto_recalc`, which such a dump sets, now exists and has no effect.

**Cost.** Loading such a dump needs `SUPER`, as in MySQL, and creates an empty database `mysql`.

**Test.** `test_dump_of_all_databases_has_all_rows` failed without the fix.
