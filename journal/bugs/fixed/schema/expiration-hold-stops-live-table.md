# Inserts without foreign key checks stopped row expiration for hours, or for good

**Found by** an independent model-run test of the [holds of row expiration](expiration-after-paused-load.md).

**Symptom.** One insert with `foreign_key_checks = 0` stopped the expiration of a table in ordinary use for six hours, if a child was
empty. So did an import of over 90 s. If such imports recurred within six hours, no row expired again.

**Cause.** A row that had expired before the pause was taken for a row of a dump, but a table in use has such rows between two passes.
Each pause then renewed the hold, and the hold kept the row that justified it.

**Fix.** Only a row that had expired before the last complete pass counts. A hold also ends once its interruptions add up to six hours.
The master keeps both facts in memory, so a new master errs towards keeping rows.

**Cost.** A load whose breaks add up to six hours loses its protection. A table in use that keeps restricted rows is still held, and
expires about every six hours while long imports recur.

**Test.** `ExpirationHoldTest.RowsThatExpiredSinceTheLastPassCauseNoHold` and `RecurringLoadsDoNotStopTheExpiration`.
