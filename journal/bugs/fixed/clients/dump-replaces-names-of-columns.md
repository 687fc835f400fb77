# A dump with unusual names did not load

**Found by** an independent model-run test of the [portable definitions](dump-refused-by-mysql.md), before their release.

**Symptom.** The dump of a check, generated column or view that uses a column with an emoji in its name failed with error 1054, also
in Twinleaf. So did a view of `SELECT '😀'` that another view reads, a long name in `JSON_TABLE`, and an alias whose uses differ in
the case of a non-ASCII letter. `FOR SHARE OF` got error 3568, and a replaced alias could repeat an existing one.

**Cause.** The formatter replaced each name that it took as invalid in MySQL. Tables and views can have columns with four-byte
characters, whose definitions it did not change. It also left the columns of `JSON_TABLE` alone, replaced the aliases of tables in a
locking clause, and numbered the replacements by their ASCII lower case.

**Fix.** Only names that no table or view can have are replaced, also in `JSON_TABLE`. The replacement is a hash of the lower case.

**Cost.** MySQL stores a four-byte character of a name as `?`, so it refuses two aliases that differ only in such characters, as it
does in dumps of release 0.4.0.

**Test.** `test_dump_with_unusual_names_loads` in `tests/clients/test_portable_dump.py`.
