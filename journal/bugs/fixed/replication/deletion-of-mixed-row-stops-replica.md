# A replica stopped at the deletion of a row of two time zones

**Found by** an independent model-run test of [the time zones of logged rows](log-lacks-time-zone-of-row.md).

**Symptom.** A MySQL replica stopped with error 1298 when a row with `STORED` values of two zones was deleted or corrected, in a table with a
generated primary key or without one. It had applied those changes before that fix.

**Cause.** The log named the invalid zone for old images too, although a replica uses them only to find its row.

**Fix.** Such an old image gets a zone that gives the values of the primary key.

**Cost.** None.

**Test.** `test_replica_finds_a_row_of_two_time_zones_by_its_key`.
