# A channel stops at the views of Twinleaf's own binary log (open)

**Found by** an independent model-run test of crashes, hangs and stalls.

**Symptom.** A channel from another Twinleaf cluster stops at every `CREATE VIEW`.

**Cause,** from reading the code. The binary log creates views with `SQL SECURITY INVOKER`, which Twinleaf does not support.

**Test.** No test shows this bug yet.
