# The dump of a table with a long name and a constraint did not load

**Found by** an independent model-run test of the [portable definitions](dump-refused-by-mysql.md).

**Symptom.** A table whose name has about 60 characters gets generated constraint names of over 64. Loading its dump failed with
error 1059. Since `CREATE TABLE ... LIKE` generates the names of all checks, it also caused that for named ones.

**Cause.** Only the names that a statement spells out had a length limit.

**Fix.** The limit does not count the prefix `TABLE_chk` or `TABLE_ibfk`, so the dumps of earlier releases load too.

**Cost.** None. MySQL cannot create such a constraint, and still refuses the dump.

**Test.** `test_dump_with_unusual_names_loads` in `tests/clients/test_portable_dump.py`.
