# FORCE changed temporary tables without a report

**Found by** counting the rows of a temporary table while `FORCE` took a pair back to an old disk image.

**Symptoms.** The table had 10 of its 16 rows, and no report named it. A new temporary table could also contain the rows of a dropped one,
from any session of its thread, because `FORCE` had undone their deletion and the storage id was reused.

**Cause.** The repair works from the catalog, which has no temporary tables.

**Fix.** An aggregator that learns of a forced recovery closes the sessions that have temporary tables, and reuses no storage id that was released
before. A repair was rejected: it could make the indexes agree, but no operator would know which session lacks rows.

**Tests.** `ForcedRecoveryTest.SessionWithATemporaryTableIsClosed` and `ForcedRecoveryTest.NewTemporaryTableHasNoRevivedRows`.
