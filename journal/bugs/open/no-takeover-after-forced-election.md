# After a forced election, a stale partner does not take over (open)

**Found by** an independent model-run test of the core under faults.

**Symptom.** A solo leaf was lost together with most voters, while all witnesses ran. After `AGGREGATOR SET AS MASTER FORCE`,
the partner logged "its witnesses do not know the end of the log". `REMOVE LEAF ... FORCE` then restored all rows.

**Cause,** from reading the code. `Candidate::VerifyTarget` needs a record from the forced epoch, which only the lost primary
could write. That may be necessary, because the lost versions of the map could have named other witnesses.

**Test.** No test shows this bug yet.
