# A pair that is lost during the switch to a new key or sequence blocks some statements (partly open)

**Found by** a model-run review of the [fix of the double lock](bug-key-change-double-lock.md).

**Symptom.** Statements that locked rows by a new primary key, or generated a lowered AUTO_INCREMENT value, got error
1213 on the healthy pairs too, until the pair returned.

**Cause.** They first fence the previous version in all partitions.

**Fix.** Writers go on if that fence fails or takes 2 s. A write locks both keys of its row, now also if it changes
nothing. The job starts the new sequence above the highest id before it publishes it, and a unique key detects an id
that a writer of the old version has added since.

**Open.** Statements that lock a row without writing it still get 1213, and so do inserts into an AUTO_INCREMENT column
without a unique key of its own. A lost pair cannot be told from one that still serves an aggregator with the old
definition, so going on could give a row two lock holders, or repeat an id. Locking reads could take both keys as
writes do, which would need a second lock call in every locking plan. That was not attempted.

**Tests.** `PrimaryKeyChangeTest.WritesContinueIfAPairIsLostBeforeTheFence`,
`LockingReadsExcludeEachOtherIfTheJobLosesItsLockBeforeItsFence` and
`SequenceRestartTest.InsertsContinueIfAPairIsLostBeforeTheFence`. The case `locking-read` of
`test_table_is_usable_if_a_pair_is_lost_during_a_switch` is expected to fail.
