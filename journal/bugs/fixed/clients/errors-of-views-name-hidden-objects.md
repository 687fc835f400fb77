# Errors of a view named the objects under it

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** Errors 1140, 1142, 1356 and 1449 named tables, columns and inner views on which the reader had no privilege.

**Cause.** The messages were built from the merged plan.

**Fix.** They name only the view that the statement uses, or nothing.

**Test.** `PrivilegeTest.ErrorsOfAViewNameNoObjectUnderIt` failed without the fix.
