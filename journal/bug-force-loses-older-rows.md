# FORCE destroyed rows from before an ALTER TABLE

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** The table was altered while the pair had one leaf, which was then lost. Of 200 older rows, 96 had NULL in a
converted column, and a new primary key left 92.

**Cause.** The promoted copy had its rows in the former layout, which the catalog had forgotten. A key change had also
moved rows of healthy pairs to the lost leaf, and deleted their former entries.

**Fix.** A job keeps the definition under which it rewrote rows, and the
[repair](bug-force-leaves-inconsistent-tables.md) repeats that rewrite. While a copy is stale, a key change keeps the
former primary index, which doubles the table's rows on disk. A generated shard key cannot be computed again, so that
change is refused while a copy is stale. Making every rewrite wait for two copies would have blocked schema changes
during maintenance.

An independent model-run test of this fix found that updates deleted former rows in the delete-only step, that former
rows could return to a pair which had only missed their deletion, or at a second FORCE, and two rewrites that stalled
the repair. Those are fixed. **One case stays open:** if a column of the new shard key was also written or generated
during the outage, the repair routes an older row by another value, and the row can be missing or exist twice. That
needs a match by the former key, and inserts into partitions that clients are using.

**Test.** `ForcedRecoveryTest.OlderRowsOutlastLaterSchemaChanges` and its neighbours; the expected failure in
tests/cluster/test_forced_recovery.py.
