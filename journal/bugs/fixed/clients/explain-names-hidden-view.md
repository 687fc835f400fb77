# `EXPLAIN` named a materialized view that the account could not see

**Found by** an independent model-run test of privileges and TLS.

**Cause.** The plan of a query of the table printed the name and the conditions of the view that answers it.

**Fix.** For such an account, the line has neither.

**Test.** `AccountTest.ExplainNamesNoInvisibleMaterializedView`.
