# A CHECK did not see the generated id

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** Row (1, 1) was stored despite `CHECK (parent_id <> id)`.

**Cause:** Checks ran while the id was still NULL.

**Fix:** If a check reads that column, all run after its value is assigned.

**Test:** `SequenceTest.CheckSeesTheGeneratedValue`.
