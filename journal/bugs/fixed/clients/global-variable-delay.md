# New connections missed a completed SET GLOBAL

**Found by** the independent model-run test of clients and connectors.

**Symptom.** 113 of 1,157 connections on other aggregators had the earlier value.

**Cause.** The statement returned once the master had committed the map.

**Fix.** `SET GLOBAL` and account statements poll every aggregator that is not declared down until it has the version,
for up to 5 s. Asking the master at each login was rejected, since logins must not need it. An aggregator that was
declared down meanwhile has the old value until its next map.

**Test.** `SystemVariableTest.SetGlobalReturnsOnceEveryAggregatorHasTheValue`.
