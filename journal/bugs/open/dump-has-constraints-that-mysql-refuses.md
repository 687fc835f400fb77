# A dump can have constraints that MySQL refuses (open)

**Found by** the [fix of other dumps that MySQL refused](../fixed/clients/dump-refused-by-mysql.md), which left these two.

**Symptom.** MySQL answers with error 3822 if two checks of a database have one name, and with error 3733 if a foreign key
references a `VIRTUAL` column.

**Cause.** The name of a check is unique only within its table. The foreign key is accepted with `foreign_key_checks = 0`, so that
the dumps of release 0.4.0 load.

**Test.** `test_mysql_accepts_the_constraints_of_a_dump` is expected to fail.
