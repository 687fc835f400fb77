# The result columns of a view named the view's hidden table

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** The column definitions of a result had the database, table and column under all views. MySQL names the outermost view.

**Cause.** A column of a view keeps its stored table, which `MATCH`, `DEFAULT()` and the key flags need, and the protocol took its names
from there.

**Fix.** Such a column also has the names of its view, which the protocol prefers.

**Cost.** None.

**Test.** `test_result_columns_name_the_view` failed without the fix.
