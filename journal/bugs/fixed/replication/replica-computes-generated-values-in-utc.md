# A MySQL replica computed generated columns in UTC

**Found by** an independent model-run test of the operator's tools and connectors.

**Symptom.** A session with `time_zone = '+09:00'` wrote a row with `DATE(created) STORED`. The replica stored the previous day,
without an error.

**Cause.** A replica computes generated columns again, in the time zone of the last query event, and `BEGIN` always had
`+00:00`.

**Fix.** `TimeZoneFinder` derives an offset that reproduces the stored values, and `BEGIN` has it. Rows that need another one
follow a `SAVEPOINT` with theirs. Logging the writer's zone would have changed the commit record, and would not cover restored
rows or the old image of a row.

**Cost.** The reader evaluates such columns once for each row, and up to 1,800 times for a row that no offset explains. An
update whose two images need different offsets becomes a deletion and an insertion if the replica finds rows by generated
values. After an upgrade, a transaction has one offset until the first schema change that follows `FINALIZE UPGRADE`, because a
further event would move the positions.

**Tests.** `test_generated_values_have_the_time_zone_of_their_writer`.
