# The upgrade replaced generated values that have the date of their write

**Found by** an independent model-run test of upgrades.

**Symptom.** After `FINALIZE UPGRADE`, `started DATETIME AS (time_column) STORED` had the day of the job instead of that of the write.

**Cause.** The job omitted columns that depend on the writer's settings, but a `TIME` that becomes a date also depends on the statement's time.

**Fix.** The job omits each column whose expression or assignment may convert a `TIME` to a date. It shares that test with materialized views.

**Cost.** The test errs on the safe side, so a wrong value of release 0.4.0 stays in a column with most functions of a `TIME`.

**Test.** `FinalizationKeepsGeneratedValuesWithTheDateOfTheirWrite`.
