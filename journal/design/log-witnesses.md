# Witnesses store the records of a solo primary

## The problem

A leaf without its partner held the only copy of new writes. If that leaf then lost its disk, or returned with a stale
disk image, the partitions needed `FORCE`. That rolled single partitions back, and the SQL layer had to repair each
invariant by itself: 33 bug files mention `FORCE`, and its repair had 3,100 lines and still lost rows.

Solo commits already waited for two of three [witnesses](restart-evidence.md), which stored a position in a 4 KiB block.
The records of a typical batch fit into the same block.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When do witnesses get records? | Only while there is one in-sync copy | Always: healthy pairs would depend on third nodes, and write five copies |
| In which order? | In parallel with the local sync | After it, as positions were: two syncs in series; see the latencies below |
| What does a witness keep? | Runs of records in any order. Each names the epoch of its predecessor, and a reader follows them backwards from the target | A log with truncation, as in Raft: each new primary and each new witness would need a probe, and a background copy would have to insert before the start |
| In which files? | A recycled journal, repacked by partition when a segment ends | The write-ahead log's writer. A start would read the whole quota. Padding counts against the quota: 2,000 syncs/s are 8 MB/s. And the replay of each of 32 partitions would read all of it |
| What does a full witness drop? | New records, so it keeps a prefix | The oldest: the stale partner and `FORCE` need the beginning |
| How is a takeover represented? | A `candidate_node_id` beside the primary, requested by the copy after it has replayed | Naming the stale copy as the primary at once. All other code assumes that the primary is in sync. A gap would need a way back. And a solo leaf that merely restarts would wait for a long replay |
| Which voters grant a lease? | A list in the partition, changed like the witnesses | The cluster's current voters: after two replacements, the majority that an isolated primary knows need not overlap the one that the candidate fences |
| Who fills a new witness? | It pulls from present and former witnesses | The primary: it has twice its usual load, and may have released that part of its log |

Only the chosen designs were built. The order of the syncs can be compared, because `--witness-log-limit 0` runs the
earlier one.

## Measured

All figures are from one 32-core machine that compilers shared, at a load average of about 50 or more.

**Commit path.** Three aggregators, which were the witnesses, and one solo leaf with two threads. The marketplace ran
unthrottled for 6 s, and then one client made 1,000 inserts. The runs alternated.

| | Positions after the sync | Records in parallel |
|---|---|---|
| Median latency of an insert, µs | 1,181; 1,458; 948 | 873; 1,015; 694 |
| Leaf CPU time for each statement, µs | 43.5; 48.2; 40.5 | 45.4; 45.3; 36.5 |
| Aggregator CPU time for each statement, µs | 74.5; 71.8; 66.0 | 77.1; 71.6; 66.9 |
| Statements/s | 11,900; 18,800; 15,300 | 17,900; 18,400; 13,400 |

The latency fell by 26 to 30%. The CPU times and the throughput differ by less than the noise. In a profile of
the solo leaf, the functions of the witness path took about 1.3% of the samples.

`bench.comparison` with one leaf down gave 180, 186, 186 and 177 thousand statements/s for 7ac74d8, and 174, 188, 168 and
172 for 739f477, which added the witness log. That commit also has the new record headers and log retention. Without the
witness log, bd853aa gave 190, 186 and 170 against 210, 197 and 176. So these runs show no separate cost of the witness log.

**Ten minutes alone.** Three aggregators and four leaves ran the marketplace at 3,000 statements/s. One leaf was killed.
After 600 s and 1.8 million statements, its partner was killed and erased, and the first leaf was started. Each witness
held 70 MB. All 16 partitions served 1.8 s after the start, and `verify` passed. This ran once.

**Model.** `witness_log.pml` is safe with one recovery, a stale disk and full witnesses, and with two recoveries without
these (about 0.6 million states each). Two recoveries with a stale disk took 2.8 million states. Two recoveries with
full witnesses did not finish in 40 s. All 16 removals of a safeguard give a violation. The test suite runs 15: the removal
`NO_RECORD_OF_OWN_EPOCH` needs `LAST_EPOCH=3` and `SENDS_PARTIAL_LOGS=1`, and 8.6 million states.

## Wrong guesses

- **A primary may commit any record that a quorum has.** Not after a cancelled nomination. The candidate has synced an
  empty record of epoch 3 at LSN 101. The primary continues in epoch 4, and commits LSN 150 of epoch 2 before a witness
  has its first record of epoch 4. It is lost, and the candidate's own log now looks like the latest. So a solo primary
  commits only once a quorum has a record of its present epoch.
- **Records can replace positions.** Witnesses delete records at an admission, and an unsynced record is no reason to
  call a disk stale. Positions stay separate, and mean that the primary has synced that far.
- **One witness log for each partition is enough.** A pair that restarts without a master reuses positions of its epoch,
  which a witness may have from an earlier solo period. Each period therefore has its own log.
- **A takeover works after a power loss of the whole cluster.** It took 10.6 s in the simulator, because a new master
  waits 10 s for a leaf whose partner has restarted too. It now waits 3 s if that leaf has a witness log.
- The first version of the model set "a stale disk was used" when stale disks were switched off, which disabled the
  assertion that an intact leaf can restart. Two removals that gave no violation showed it.
- The simulator's fault `old-disk-only-copy` ended by restoring the leaf's original disk. After a recovery, that disk is
  stale too, and with witnesses that had filled up meanwhile the leaf rightly refused (seed 2061). The fault now restores
  the disk only while a partition still needs it. With random small limits, 2 of 300 seeds still failed in the same way, because other
  partitions of that leaf had recovered. The fault now first waits for their second copies, and 400 of 400 seeds pass.

## Limits

- The first version fenced two of three witnesses, and weakened promises 4 and 6. A takeover now
  [fences all witnesses](fence-quorum.md). The model's figures above are from before that change.
- With one aggregator and two leaves, both leaves are voters. The loss of the solo leaf then leaves no master, and
  needs a forced election and `FORCE`. That loses no write.
