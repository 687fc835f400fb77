# The upgrade gave a child another parent, whose deletion then deleted the child

**Found by** an independent model-run test of the [upgrade of generated foreign keys](upgrade-keeps-wrong-foreign-keys.md). No release had this bug.

**Symptom.** A parent and its child had the same wrong generated value from release 0.4.0. After `FINALIZE UPGRADE`, a join paired the child with
another parent, and `ON DELETE CASCADE` deleted it with that parent.

**Cause.** The job corrected the child's column, but omits referenced columns. The correct value equalled the wrong value of another parent, so
the validation passed.

**Fix.** The jobs omit a column that references a generated column, directly or through other foreign keys.

**Cost.** A wrong value [stays](../../open/some-generated-values-stay-wrong.md) in such a child even if all values of the parent are correct.

**Test.** `FinalizationKeepsTheChildrenOfAGeneratedColumnWithTheirParents`.
