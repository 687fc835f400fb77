# ALTER TABLE with RENAME TO could fail after its other clauses took effect

**Found by** an independent model-run test of feature interactions.

**Symptom.** If another statement takes the new name meanwhile, `ALTER TABLE t DROP COLUMN c, RENAME TO x` gets error 1050, but
the column is gone.

**Cause.** The statement was two jobs, and the first did not reserve the name.

**Fix.** The renaming is the last step of the one job, which reserves both names from its start. A reservation alone would have
left a gap between two jobs. The step has a drain step of its own, so statements do not wait behind an open writer. Before cluster
version 6 there are still two jobs, because an earlier aggregator may resume the statement of a channel.

**Cost.** A statement that needs one of the names waits for the whole job.

**Test.** `RenamingAlterationTest`.
