# Large commits on nearly full disks stopped both leaves of a pair

**Found by** an independent model-run test of the fixes for full disks.

**Symptom.** Large commits made a flush fail with `ENOSPC`. The leaf exited, and failed again at each start. That also happened to both
leaves of a pair at once.

**Cause.** Only two kinds of commit checked the free space: spilled ones, and staged ones while compactions failed. Each compared its own
branch with the whole free space, which other commits and compactions could take before its rows were written. Commits of up to 8 MiB
for each thread, and all small ones, could take the whole reserve. The log could also outgrow that reserve between two checkpoints.

**Fix.** `AdmitCommit` runs before every decision.

- A commit with over 2 MiB of values *claims* twice their size, or gets error 1114. The leaf adds the claims of all threads to its reserve.
  A replica cannot refuse a commit. But with that factor, the leaf with the larger sum has room for the commits of both.
- Once half of the reserve is used, smaller commits with values get error 1213, and the leaf reports a storage error, so that a partner
  with space takes over. `DELETE`, `TRUNCATE` and `DROP` still work.
- A stale copy does not catch up in that state. Without this rule, each restart of a degraded leaf took more of its space.
- On a nearly full disk, a checkpoint starts after two segments of log. That also limits the rows that a restart writes again.

**Cost.** A large commit needs three times its uncompressed size free instead of twice. Each one makes a system call, and each thread one
more every 2 ms while it commits.

**Limits.** One leaf can still exit if its partner has more space, or if another program fills the disk. A new primary has no claims
for the commits that were decided before its promotion.

**Tests.** `FullDiskTest.LargeCommitsClaimTheirSpaceTogether`, `FullDiskTest.PairWithoutHalfOfItsReserveOnlyDeletes`,
`FullDiskTest.LeafWithoutHalfOfItsReserveHandsOverAndDoesNotCatchUp` and `RowStoreTest.NewCopyDoesNotTakeClaimedSpace`.
