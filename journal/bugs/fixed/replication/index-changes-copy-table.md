# STORED columns differed after some changes of indexes

**Found by** an independent model-run test of [the recognition of table copies](combined-changes-copy-table.md), with generated changes of indexes.

**Symptom.** A `STORED` column that depends on the time zone differed between Twinleaf and MySQL, without an error. The table had an indexed
expression and got another one, or one of two was renamed, or a unique key that stood in for the primary key was replaced under its name.

**Cause.** MySQL sorts indexed expressions by the names of their indexes, and moves a renamed one to the front. It copies the table if that
changes their order. Twinleaf assumed the order of their creation. It also took an index of the same name as the same clustered index.

**Fix.** The rules in `mysql_table_copy.cc` use MySQL's order, and compare the parts and the uniqueness of the clustered index.

**Cost.** These changes rewrite a table with such a column.

**Tests.** The tests in `test_known_differences.py` whose names end with `after_an_index_change`.
