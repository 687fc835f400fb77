# A leaf that had the only copy under release 0.2.0 can serve from a stale disk image (open)

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** The leaf returns after the upgrade with a disk image that lacks acknowledged rows. It serves, and the event
`disk_not_verified` names it.

**Cause.** No file of release 0.2.0 on any node shows those writes, so [no fix is possible](../../design/unverifiable-disks.md).

**Test.** `test_only_copy_from_before_witnesses_existed_loses_no_row` is expected to fail.
