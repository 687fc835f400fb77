# FORCE destroyed rows from before an ALTER TABLE

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** The table was altered while the pair had one leaf, which was then lost. Of 200 older rows, 96 had NULL in a
converted column, and a new primary key left 92.

**Cause.** The promoted copy had its rows in the former layout, which the catalog had forgotten. A key change had also
moved rows of healthy pairs to the lost leaf, and deleted their former entries.

**Fix.** A job keeps the definition under which it rewrote rows, and the
[repair](force-leaves-inconsistent-tables.md) repeats that rewrite. While a copy is stale, a key change keeps the
former primary index, which doubles the table's rows on disk. A generated shard key cannot be computed again, so that
change is refused while a copy is stale. Making every rewrite wait for two copies would have blocked schema changes
during maintenance.

An independent model-run test of this fix found that updates deleted former rows in the delete-only step, that former
rows could return to a pair which had only missed their deletion, or at a second FORCE, and two rewrites that stalled
the repair. Those are fixed, and so are these:

| Case | Cause | Fix |
|---|---|---|
| A column was written, and then joined the shard key | The repair routed an older row by its older value | The job stores [move records](force-loses-moved-rows.md). A search by the former key could not have told a deleted row from a lost one |
| An old disk left 0 of 200 rows | The map's epochs do not show what that disk lacks | The repair asks for the disk's own fence of the table |
| Rows returned that were deleted during the job's last step | The stale copy still had former rows that nobody maintained | The same |
| A later key change misrouted the rows of an earlier one | Repeating it erased a dropped column of the earlier key | A rewrite without new columns is skipped |
| A restarted repair doubled rows with a generated key | It generated the keys again | It deletes each former row that it has copied |
| A job that fbb7d93 had started was not repeated | It had stored no rewrite | Its next reversible step derives one from the table |
| After over 100 rewrites in one outage, a converted column was 0 | The catalog had forgotten the job | It keeps each rewrite that a stale copy has missed |

The fourth was found by the model test of the repair, and the others by independent model-run tests.

**Test.** `ForcedRecoveryModelTest`, `ForcedRecoveryTest.OlderRowsSurviveLaterSchemaChanges` and its neighbours, and
tests/cluster/recovery/test_forced_recovery.py.
