# A latin1 dump does not load if a column name is not ASCII (open)

**Found by** an independent model-run test of the fixes of dumps.

**Symptom.** A dump that was made with `--default-character-set=latin1` does not load if a column name is not ASCII.

**Cause.** It has not been examined.

**Test.** No test shows this bug yet.
