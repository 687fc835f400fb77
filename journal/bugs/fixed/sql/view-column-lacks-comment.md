# The column of a view lacked the comment of its source

**Found by** an independent model-run test of definitions.

**Symptom.** `information_schema.COLUMNS` and `SHOW FULL COLUMNS` had no comment for a view's column. MySQL shows that of the table's column.

**Cause.** The description of a view had only names and types.

**Fix.** A plain column reference has the comment of its column, also through other views and derived tables. MySQL also keeps it in `MIN` and `MAX`.

**Cost.** None.

**Test.** `test_column_of_a_view_has_the_comment_of_its_source`.
