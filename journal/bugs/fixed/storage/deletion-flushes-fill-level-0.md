# Occasional deletions stalled the store of a nearly full leaf

**Found by** an independent model-run test of the [fix for deletions that freed no space](deletions-free-no-space.md), before its release.

**Symptom.** On a full pair with rows of 40 bytes, a client deleted four rows a second for 110 s. A leaf's table files grew from 48 to 98,
and each later `DELETE` of 20,000 rows got error 1213, "the leaf is overloaded with writes". Without that fix, the files stayed at 47.

**Cause.** While half of the reserve was used, a deletion caused a flush after 2 s, and each flush added a run to level 0. If no merge
fits on the disk, or may use the reserve, level 0 thus passes its limit of 36 runs.

**Fix.** While a merge of level 0 is due, each further early flush needs eight times as many deletions as the previous one needed. The files then
grew from 47 to 51.

**Cost.** The last deletions can stay in the memtable until level 0 has been merged, or until they take a quarter of the free space.

**Limits.** The inserts alone can bring level 0 to its limit. Large deletions then [stay refused](../../open/deletions-lack-room-for-merge.md) if no merge fits.

**Test.** `LowReserveLsmStoreTest`.
