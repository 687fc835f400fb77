# Two records had the same log position

**Found by** the independent model-run test of replication and storage.

**Symptom.** A leaf ran on an older image of its disk, and later on the original. An unacknowledged row then replaced an
acknowledged one.

**Cause.** A pair that restarts without a master continues its epoch, and equal positions were taken for equal records.

**Fix.** The first record of such a continuation adds the primary's boot to a list in the partition's metadata, and
copies compare those lists. A later epoch decides between forked logs, and the other copy is saved; within one epoch the
partition stops. Starting a new epoch at every restart would be simpler, but needs a master. Sending a replica's tail
again would need records that the primary no longer has.

**Test.** `PositionReuseTest`.
