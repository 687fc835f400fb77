# Two transactions locked one row if the master died in a key change

**Found by** a model-run review of the table lock, and confirmed by the independent model-run test of recovery.

**Symptom.** Two `SELECT ... FOR UPDATE` of one row both returned it.

**Cause.** The table lock ended with the master, between the publication of the new key and its fence. The two
definitions lock different keys.

**Fix.** Each SQL thread fences the older versions before it first locks rows by the new key. If a pair is lost in just
that version, [statements lock both keys](../../open/lost-pair-during-switch.md) until it returns. The fence cannot skip such a pair, which may still
serve an aggregator with the old definition.

**Test.** `PrimaryKeyChangeTest.LockingReadsExcludeEachOtherIfTheJobLosesItsLockBeforeItsFence`.
