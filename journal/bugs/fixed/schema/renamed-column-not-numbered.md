# A column could not be renamed and numbered at once

**Found by** the independent model-run test of the fixes of recovery and upgrades.

**Symptom.** `CHANGE id order_id INT AUTO_INCREMENT` got error 1877 if a row had 0 or NULL.

**Cause.** The job queried the highest id by the new name while that column was still hidden.

**Fix.** It runs that query only once the column is visible.

**Test.** `RowNumberingTest.ARenamedColumnIsNumbered`.
