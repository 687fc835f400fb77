# An added TIMESTAMP column had another instant of the repeated hour in MySQL

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A session in `Europe/Berlin` added a `TIMESTAMP` column whose default was the second instant of a repeated time. The
existing rows then differed by an hour between Twinleaf and its replica or its source, without an error.

**Cause.** A statement that is logged with the zone had the value as a local time, which means the first instant. And `DEFAULT (NOW())`
gave existing rows the exact instant, whereas in MySQL only `DEFAULT NOW()` without parentheses does.

**Fix.** The log writes such a value with a UTC offset, and `(NOW())` gives existing rows the first instant.

**Cost.** None.

**Tests.** `test_replica_gets_the_instant_of_an_added_default` and `test_channel_gets_the_instant_of_an_added_default`.
