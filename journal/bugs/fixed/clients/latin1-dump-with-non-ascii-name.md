# A latin1 dump did not load if a name was not ASCII

**Found by** an independent model-run test of the fixes of dumps.

**Symptom.** A dump that was made with `--default-character-set=latin1` got error 1166 at a column name such as `größe`.

**Cause.** `mysqldump` reads definitions without a conversion, and loads them as UTF-8. `SHOW CREATE` returned a literal of the connection's
character set.

**Fix.** That result is always `utf8mb4`.

**Cost.** None.

**Test.** `test_dump_with_non_ascii_names_loads`.
