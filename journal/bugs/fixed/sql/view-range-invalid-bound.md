# A materialized view had no rows for a range from the zero date

**Found by** an independent model-run test of jobs and materialized views.

**Symptom.** A view that groups by `DATE(d)` and `d` counted no rows for `d BETWEEN '0000-00-00' AND ...`.

**Cause.** The range of buckets came from a cast of the bound, which was `NULL`. Only the requirement of whole buckets
detects that, and a condition on a key has none.

**Fix.** A range of buckets is derived only together with that requirement.

**Cost.** A view that also groups by the column itself reads all its groups for such a range.

**Test.** `tests/sql/answers/materialized_view_settings.test` and
`tests/simulation/aggregator/plan_independence_test.cc`.
