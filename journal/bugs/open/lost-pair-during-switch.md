# A pair that is lost during the switch to a new key or sequence blocks some statements (partly open)

**Found by** a model-run review of the [fix of the double lock](../fixed/schema/key-change-double-lock.md).

**Symptom.** Statements that locked rows by a new primary key, or generated a lowered AUTO_INCREMENT value, got error
1213 on the healthy pairs too, until the pair returned.

**Cause.** They first fence the previous version in all partitions.

**Fix.** They go on if that fence fails or takes 2 s. A write locks both keys of its row, also if it changes nothing.
A locking read is planned again, with a lookup of each row's former key, and a foreign key check locks that key too.
Such a plan cannot apply a `LIMIT` on the leaves, so it is used only after the fence has failed. The job starts a new
sequence above the highest id before it publishes it, and a unique key detects an id that a writer of the old version
has added since.

**Open.** While the value of an AUTO_INCREMENT column without a unique key of its own is being lowered, its inserts
still get 1213. A lost pair cannot be told from one that still serves an aggregator with the old definition, and nothing
would detect that the new sequence repeats an id which that aggregator has stored.

**Independent check of the argument,** by a model-run review by someone who did not write it. It holds only for inserts that use the
new sequence alone. Until the fence has succeeded, an insert could claim each value from both sequences, and raise both for an explicit
value. That excludes the ids of either definition, and needs no master for generated values. It is not built, because the definition
does not name the former sequence. Fencing before the publication is no alternative: if the master died in between, the table would
refuse inserts, which breaks promise 6.

**Tests.** `PrimaryKeyChangeTest.WritesContinueIfAPairIsLostBeforeTheFence`, `ChecksAndIdsContinueIfAPairIsLostBeforeTheFence`,
`LockingReadsExcludeEachOtherIfTheJobLosesItsLockBeforeItsFence` and
`SequenceRestartTest.InsertsContinueIfAPairIsLostBeforeTheFence`. The case `insert-without-unique-key` of
`test_table_is_usable_if_a_pair_is_lost_during_a_switch` is expected to fail.
