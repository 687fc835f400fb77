# The binary log omits the values that a schema change computes (open)

**Found by** a review of the design of the binary log.

**Symptom.** After `ALTER TABLE` adds an `AUTO_INCREMENT` column, or a column with a default such as `(UUID())`, a replica has
other values in the existing rows. The same holds for such a statement that a channel receives from MySQL.

**Cause.** The job fills the column while it is hidden, and changes of hidden columns have no events. The replica runs the
statement and computes its own values.

**Fix.** None was tried. After the statement, the reader could read the job's commits again, as it does for a load, and emit the
last value of each row.

**Test.** `test_added_column_with_computed_values` is expected to fail.
