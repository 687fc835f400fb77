# The disk reserve stopped leaves, and kept deleted rows

**Found by** the independent model-run test of the core under full disks.

**Symptom.** Leaves exited because a load's file `needs space that is reserved for the log`. On a nearly full disk,
`DROP TABLE` and the rollback of a load freed nothing, also after space had been added. A load that did not fit filled both
disks, and both leaves exited.

**Cause.** A copy that applies a committed load unprepared must merge its runs, and any error of that stops the node. The
reserve refused those files like optional ones. It also refused the few live rows that the compaction of a deleted range
rewrites, and nothing repeated that compaction. The runs of a load are ordinary writes, so they took the reserve.

**Fix.** The merge of a committed load may use the reserve. The compaction of a deleted range may use half of the free
space, and is repeated once the disk has more room. It still needs room for the live rows of the files that it rewrites.
A primary with only reserved space refuses runs with error 1030.

**Test.** `FullDiskTest`,
`IngestionTest.OnlyACommittedLoadUsesTheDiskReserve`, `SpaceReclaimerTest.FreesADiskThatHasOnlyReservedSpace` and
`ContinuesOnceTheDiskHasRoom`.
