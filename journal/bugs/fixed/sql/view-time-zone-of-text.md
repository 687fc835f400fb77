# A materialized view answered for another time zone

**Found by** an independent model-run test of jobs and materialized views.

**Symptom.** A view on `DATE()` of a text with a UTC offset, on a literal with an offset, or on `SUM()` of a `TIMESTAMP`
gave the results of its creator's zone.

**Cause.** Only functions of a `TIMESTAMP` counted as dependent on the zone.

**Fix.** `expression::MayUseTimeZone` also finds each conversion of a text that can have an offset. The stored groups
were right for the view's zone, so nothing is rebuilt.

**Cost.** Sessions in other zones read the table for such views.

**Test.** `tests/sql/answers/materialized_view_settings.test` and
`tests/simulation/aggregator/plan_independence_test.cc`.
