# The master's extra copy of a large catalog exceeded its memory limit

**Found by** `test_catalog_keeps_to_a_lowered_limit`, which failed in most runs on a busy machine.

**Symptom.** With 11.7 MB of views and a limit of 128 MiB, one `DROP VIEW` took the master to between 100.2 and 100.8% of its limit.

**Cause.** The [earlier fix](catalog-memory.md) left six copies of the catalog and almost no slack. One copy was needless: the master
is usually a voter, and its voter decoded the proposal that its leader role already held.

**Fix.** The two roles share one immutable proposal. The peak fell from 128 to 117 MiB, or 91% of the limit, on a busy machine.
Not mapping the program with huge pages was tried too, and saved nothing: 43 MiB of code and libraries are resident either way.

**Test.** `test_catalog_keeps_to_a_lowered_limit`, which is unchanged.
