# Some statements fail without a master (partly open)

**Found by** a model-run review of the promises against the manual.

**Symptom.** An unknown name got error 1213. One leaf's failure stops its whole pair. While an allocator is lost, an
`AUTO_INCREMENT` column without a unique key of its own refuses new highest values.

**Fixed: unknown names, while a quorum of the voters is up.** Only the master could confirm that a schema is the newest. Now the voters
report what they have accepted. If a quorum has nothing later than the aggregator's map, nothing later is committed. Their published maps
would not do, because a master acknowledges a change before they have it. So the error remains if the master has died between a
proposal and its publication: only an election can settle that version.

**Without such a quorum, no safe protocol exists.** A node cannot tell the death of most voters from a split in which the other side has
a master.

| Part | What the other side may have done |
|---|---|
| The partner stops | Promoted the silent leaf, and acknowledged writes there |
| An unknown name | Created it |
| `AUTO_INCREMENT` | Generated the same value, which no key would detect |

**With a quorum, two parts remain, and only while `auto_master_election` is off.** Otherwise an election ends them in about a second.

| Part | Could it be removed? |
|---|---|
| The partner's writes | No. Dropping the silent copy must exclude its promotion by a later master, so it is a change of the map. Committing one is the election that the operator has turned off |
| The partner's reads | Yes, by a poll of the voters for each batch of reads, in place of the lease. Not attempted: it loads five control threads with a pair's reads, and fails for rows with a write in flight and for all snapshots, which log a ceiling |
| `AUTO_INCREMENT` | Not with the allocators alone, as [no quorum of them](../../design/auto-increment.md#lost-pairs) serves each pair. A maximum that a majority of the voters stores would be safe without an election. Not attempted: it is a second durable register, which each change of the voters must carry over |

**Independent check of the arguments,** by a model-run review by someone who did not write them.

| Part | Verdict |
|---|---|
| Without a quorum: the partner, unknown names and `AUTO_INCREMENT` | They hold. In each case a majority beyond a split can make the answer wrong, and this side gets the same messages as after its death |
| An unknown name after an unpublished proposal | It holds if the proposal creates that name, because a later master can commit it. For any other name, the voters could return the proposal's catalog and the error would be safe. That is not built |
| The partner's writes, with a quorum | It holds. The silent copy must be excluded by a durable majority, which is a change of the map |
| The partner's reads, with a quorum | A safe protocol exists, and needs no poll for each batch. The voters already grant leases to a solo primary. They could grant one here if every promotion first fenced a majority of them, or waited 550 ms, which slows each failover or adds a step to it. That is not built |
| `AUTO_INCREMENT`, with a quorum | The register on the voters would be safe. It is not built |

**Tests.** `SessionTest.ListsTheSchemaWithoutAMaster` and `MasterFailureTest.VotersConfirmNoMapThatLacksAnAcknowledgedChange`.
`MasterLossTest.UnknownTableIsReportedAfterAnUnpublishedProposal`, `test_partner_serves_its_own_partitions_without_a_master`,
`test_unknown_table_is_reported_without_most_voters` and `test_explicit_value_without_unique_key_needs_no_master` are
expected to fail.
