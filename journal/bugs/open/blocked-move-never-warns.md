# A blocked cluster command never returns while any table changes (open)

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** An idle transaction blocked `REMOVE LEAF`, while another client truncated an unrelated table every 20 s. The
command had not returned after 140 s. Without the `TRUNCATE`, it warns after 61 s.

**Cause,** from reading the code. `WaitUntilSettled` takes every new version of the cluster map for progress.

**Test.** No test shows this bug yet.
