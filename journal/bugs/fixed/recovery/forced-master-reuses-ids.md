# A forced master reused table ids

**Found by** the independent model-run test of recovery and FORCE.

**Symptom.** After `AGGREGATOR SET AS MASTER FORCE`, a new table had the rows of another database's table.

**Cause.** The election skipped the versions and epochs that the lost voters might have used, but not the catalog's ids.

**Fix.** It skips 1,000,000 ids too. The rows of the lost table stay on the leaves, unreachable.

**Test.** `ForcedRecoveryTest.TableOfAForcedMasterHasNoRowsOfALostTable`.
