# The repair after FORCE deleted rows and left violations, silently

**Found by** the independent model-run tests of that repair.

**Symptom.** Orphans and rows that violate a `CHECK` stayed, while the event said `tables_repaired`. Of two older rows with
one new primary key, the repair dropped either one: 46 of 100 paid orders vanished.

**Cause.** `FORCE` takes back the writes that had made the rows valid, and nothing can tell which row is the right one.

**Fix.** A row whose primary key is taken moves to a side table. After the tables have opened, the master counts the
violations of each foreign key and check with a query, which needs no locks; a flag in the map makes the next master repeat
that. All findings become events, and warnings of the statement. Refusing writes, as for a unique key, would protect
nothing here, since `foreign_key_checks = 0` allows the same rows.

**Test.** `ViolatedConstraintsAreReported`, `RowWhosePrimaryKeyWasReusedIsDisplaced` and
`KeyThatExceedsItsNarrowedColumnIsReported` of `ForcedRecoveryTest`.
