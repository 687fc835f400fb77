# `FOR SHARE` in a summary did not lock its subqueries

**Found by** an independent model-run test of transactions, locks and foreign keys.

**Symptom.** Under an assigned READ COMMITTED, another connection changed the rows that the subquery of a grouped
`INSERT ... SELECT ... FOR SHARE` had read.

**Cause.** The planner removed the default lock of a summary whether or not it had a locking clause.

**Fix.** A summary gets the default lock of its query as a `SELECT`, also if that query is in parentheses.

**Cost.** None.

**Test.** `tests/simulation/aggregator/statement_lock_test.cc`.
