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

**Test.** `ForcedRecoveryTest.OlderRowsOutlastLaterSchemaChanges` and `SchemaChangeMayBeAtAnyStepWhenTheLeafIsLost`.
