# Three kinds of read could be rolled back by an old disk

**Found by** a model-run review of the restart protocol.

**Symptom.** In the simulator, a client saw a write whose reply was lost. The pair failed, one leaf returned with an old
disk, and the write was gone.

**Cause.** Only the positions that aggregators have seen can veto such a disk. A read that ended in an error carried
none, nor did one from a former primary. A lazy snapshot could connect to the fenced former primary again.

**Fix.** Both replies carry positions, and lazy snapshots no longer exist.

**Test.** `LostReplyTest`.
