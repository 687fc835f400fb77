# A table copy in MySQL moved a TIMESTAMP of the repeated hour

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A row had the second 02:30 of 2024-10-27 in Berlin. After an `ALTER TABLE` in that zone, MySQL had the first instant and
Twinleaf the second, without an error. For the binary log this was a regression, because release 0.4.0 logged no zone. A channel
differed after any change that copies the table.

**Cause.** MySQL 8.4 copies each `TIMESTAMP` through its local time. None of seven SQL modes avoided that. A named zone gives the first
instant; the zone `SYSTEM` gave the second in the test.

**Fix.** If another server copies the table in such a zone, the job validates that no row has an instant that could move, and
otherwise fails with error 1235. A channel stops with that error. A logged change without the zone, or without a copy, is unaffected.

Two other fixes were rejected. Moving the values in Twinleaf too would silently change data that the statement does not name. Logging
the affected rows after the statement would need a rewrite of all rows and the retention of the whole job's log.

**Cost.** Such a change reads all rows once more, and is refused even if no MySQL replica reads the log. A concurrent write of an
affected instant gets error 1213.

**Tests.** Those with "repeated" in their names in `tests/cluster/binary_log/test_time_zones.py`.
