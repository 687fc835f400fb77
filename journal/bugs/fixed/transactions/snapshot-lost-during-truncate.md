# Snapshots got error 1213 when other tables were truncated

**Found by** an independent model-run test of the documented promises.

**Symptom.** Without a fault, read-only transactions got "the transaction's snapshot is not available" while unrelated tables
were truncated or dropped concurrently.

**Cause.** The history keeps no write set for a range deletion, and relies on a segment that starts at its timestamp. A later
barrier, which a primary records when it appends it, made that segment start later.

**Fix.** A segment starts at the highest timestamp of a change of rows. Barriers no longer raise it.

**Cost.** A partition keeps the history of its barriers, 48 bytes each, until a later change of its rows.

**Test.** `ClockSnapshotTest.HistoryHasTheStatesBetweenARangeDeletionAndALaterBarrier`.
