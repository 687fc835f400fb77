# The undo statements of FORCE deleted rows that a job or the repair had moved

**Found by** an independent model-run test of schema changes during forced recoveries.

**Symptom.** `ADD SHARD KEY` ran in the lost interval. The repair kept all 1,000 rows, and the undo statements then deleted 502. After an
`UPDATE` of keys, they deleted one moved row and duplicated another.

**Cause.** The report took a job's copy for a client's insertion, and reversed one side of a move that the repair had completed.

**Fix.** Leaves now return the table versions of a commit. A write gets an undo statement only if its index was the primary one in that version.
Nor does a row get one if its key change records show a move between partitions, or if the write changed no value.

**Cost.** A move between two healthy partitions has no undo statements either. Its two branches arrive separately, and the target's records
name only the row's first origin, so a finer rule could reverse one side alone. For a leaf of release 0.4.0, the job's end time replaces the version.

**Tests.** `UndoStatementTest.CopiesOfAKeyChangeAreNotReversed` and `MovesThatTheRepairCompletesAreNotReversed`.
