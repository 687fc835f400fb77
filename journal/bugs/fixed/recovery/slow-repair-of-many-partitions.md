# The repair after FORCE took 11 s for 20 tiny tables

**Found by** the fault scenario `leaf-old-disk-forced` on 240 nodes with 3,200 partitions.

**Symptom.** The forced partitions refused service for 12.8 s.

**Cause.** The master repaired one table at a time, and read each key range with one call per partition, eight at a time,
although nearly all were empty.

**Fix.** One call finds the partitions that have entries. Small ones are read 32 at a time, eight tables are repaired at
once, and finished tables open twice a second. Large partitions still share eight readers, which bounds the memory.

**Test.** `ForcedRecoveryTest.SmallTablesOfManyPartitionsOpenQuickly`.
