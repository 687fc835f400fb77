# Three rare definitions give other values on a replica or in a channel (open)

**Found by** an independent model-run test of the fixes for time zones and channels.

**Symptom.** These values differ without an error:

- A `STORED` column of the type `YEAR` that copies a `TIMESTAMP` has the year in Twinleaf, and 0000 on a MySQL replica.
- A `STORED` result of `STR_TO_DATE()` for a date with a zero part is `NULL` under `NO_ZERO_IN_DATE`, and that date on the replica.
- An `ENUM` member that its character set cannot encode has another text in a channel's table than at the source.

**Cause,** inferred from the results. A replica computes generated columns again, with MySQL's conversion and without the writer's SQL mode,
which the logs of the leaves lack. MySQL replaces the characters of such a member. No fix was tried.

**Tests.** `test_replica_computes_the_same_stored_date` and `test_channel_stores_a_member_that_its_character_set_lacks` are expected to fail.
