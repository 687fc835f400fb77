#include "transaction/participant/commit/branch_records.h"

#include <memory>
#include <string>

#include "base/check.h"
#include "transaction/participant/commit/staged_commit.h"

namespace twinleaf::transaction {
namespace {

// An outcome with a short output, and the deletion of a prepared value.
constexpr size_t kTypicalMetadataSize = 96;

std::shared_ptr<WriteSet> CreateWriteSet(const ShardState& shard, const Branch& branch,
                                         WriteSet::State state, Timestamp timestamp) {
  auto write_set =
      branch.staged_set != nullptr
          ? branch.staged_set
          : EncodeWriteSet(branch.id, branch.writes.get(), branch.escrow.EncodeIncrements(),
                           branch.partition->schema_versions().change_logs(), shard.field_codec);
  write_set->Initialize(state, timestamp);
  return write_set;
}

Record DescribeBranch(RecordType type, const Branch& branch, const WriteSet& write_set,
                      std::string_view metadata) {
  return {.type = type,
          .transaction = branch.id,
          .timestamp = write_set.timestamp(),
          .anchor = branch.participants.anchor,
          .participants = branch.participants.partitions,
          .tables = branch.tables,
          .increments = write_set.increments,
          .internal_mutations = metadata};
}

// Appends the record with which the row store has all rows of `write_set`.
Lsn AppendRows(const ShardState& shard, RecordType type, const Branch& branch,
               const std::shared_ptr<WriteSet>& write_set, std::string_view metadata,
               Urgency urgency) {
  std::string counter_rows;
  branch.escrow.CommitIncrements(shard.field_codec, &counter_rows);
  Record record = DescribeBranch(type, branch, *write_set, metadata);
  record.part_count = branch.applied_part_count;
  if (!branch.is_staged) record.rows = write_set->batch();
  record.counter_rows = counter_rows;
  std::string before_images;
  if (shard.change_log.has_before_images()) [[unlikely]] {
    storage::VisitMutations(record.rows, [&](const storage::Mutation& row) {
      if (!shard.change_log.NeedsBeforeImage(row.key)) return;
      AppendBeforeImage(*shard.store, branch, row.key, shard.field_codec, &before_images);
    });
    record.before_images = before_images;
  }
  const Lsn lsn = branch.partition->AppendRecord(record, urgency);
  branch.partition->versions().AwaitRecord(lsn, type, write_set);
  return lsn;
}

void PutRangeLocks(const Branch& branch, std::string* metadata) {
  List<RangeLockValue> ranges;
  for (const auto& [keys, mode, filter] : branch.held_ranges) {
    ranges.push_back({keys.begin, keys.end, mode == access::LockMode::kExclusive});
  }
  PutMetadata(MetadataKey(MetadataKind::kRangeLocks, branch.id), ranges, metadata);
}

// Appends the mutations that store what RecoverBranches() needs.
void PutPreparedState(const Branch& branch, std::string* metadata) {
  PreparedValue value{.timestamp = branch.prepare_timestamp,
                      .anchor = branch.participants.anchor,
                      .participants = branch.participants.partitions,
                      .tables = branch.tables};
  if (!branch.is_staged) value.batch = branch.write_set->batch();
  for (const Lock* lock : branch.held_locks) {
    if (lock->mode == access::LockMode::kIncrement) continue;
    if (branch.HasWritten(lock->key)) continue;
    (lock->mode == access::LockMode::kShared ? value.shared_locks : value.exclusive_locks)
        .push_back(lock->key);
  }
  PutMetadata(MetadataKey(MetadataKind::kPrepared, branch.id), value, metadata);
  if (branch.escrow.has_increments()) {
    PutMetadata(MetadataKey(MetadataKind::kIncrements, branch.id),
                std::string_view(branch.write_set->increments), metadata);
  }
  if (!branch.held_ranges.empty()) PutRangeLocks(branch, metadata);
}

void DeletePreparedState(const Branch& branch, std::string* metadata) {
  if (branch.is_staged) {
    metadata->append(StagedCommitter::EncodeRemoval(branch.id, branch.staged_part_count,
                                                    branch.spilled_runs != nullptr));
  }
  DeleteMetadata(MetadataKey(MetadataKind::kPrepared, branch.id), metadata);
  if (branch.vote != Vote::kRevocable) {
    DeleteMetadata(MetadataKey(MetadataKind::kVote, branch.id), metadata);
  }
  if (branch.escrow.has_increments()) {
    DeleteMetadata(MetadataKey(MetadataKind::kIncrements, branch.id), metadata);
  }
  if (!branch.held_ranges.empty()) {
    DeleteMetadata(MetadataKey(MetadataKind::kRangeLocks, branch.id), metadata);
  }
}

// Notes that the record at `lsn` has the writes of `branch`.
void NoteTableWrites(ShardState& shard, const Branch& branch, Lsn lsn) {
  if (!branch.may_change_visible_rows) return;
  const MonotonicTime now = shard.clock.GetMonotonicTime();
  const auto note_table = [&](TableId table_id) {
    const TableWriter writer{branch.id.coordinator_id, table_id};
    shard.table_write_times[writer] = now;
    branch.partition->pending_table_writes().emplace_back(lsn, writer);
  };
  if (branch.tables.empty()) note_table(TableWriter::kUnknownTableId);
  for (const access::TableVersion& table : branch.tables) note_table(table.table_id);
}

// `type` is kPrepare or kStagedCommit. The record also has the mutations of `metadata`.
Lsn AppendPreparedState(const ShardState& shard, RecordType type, Branch& branch,
                        Timestamp timestamp, std::string metadata) {
  branch.write_set = CreateWriteSet(
      shard, branch,
      type == RecordType::kPrepare ? WriteSet::State::kPreparing : WriteSet::State::kPending,
      timestamp);
  branch.write_set->participants = branch.participants.partitions;
  branch.prepare_timestamp = timestamp;
  branch.SetState(Branch::State::kPrepared);
  PutPreparedState(branch, &metadata);
  branch.writes = nullptr;
  branch.undo_log = {};
  Partition& partition = *branch.partition;
  partition.versions().AddWriteSet(branch.write_set);
  Record record = DescribeBranch(type, branch, *branch.write_set, metadata);
  record.part_count = branch.staged_part_count;
  const Lsn lsn = partition.AppendRecord(record, Urgency::kImmediate);
  partition.versions().AwaitRecord(lsn, type, branch.write_set);
  return lsn;
}

void AppendAbortRecord(Partition& partition, TransactionId id, std::string_view deletions) {
  partition.AppendRecord(
      {.type = RecordType::kAbort, .transaction = id, .internal_mutations = deletions},
      Urgency::kLazy);
}

}  // namespace

Lsn AppendCommitRecord(ShardState& shard, Branch& branch, std::string_view output) {
  TL_CHECK(!branch.is_decided() && !branch.is_prepared() && branch.commit_dependency == nullptr);
  Partition& partition = *branch.partition;
  const Timestamp timestamp = shard.clock.CreateTimestamp();
  branch.participants.anchor = partition.id();
  branch.participants.partitions.push_back(partition.id());
  std::string metadata;
  metadata.reserve(kTypicalMetadataSize);
  PutMetadata(MetadataKey(MetadataKind::kOutcome, branch.id),
              OutcomeValue{timestamp, partition.id(), {}, output}, &metadata);
  if (branch.is_staged) [[unlikely]] {
    const MetadataKey key(MetadataKind::kStaged, branch.id);
    std::optional<StagedValue> staged = FindMetadata<StagedValue>(partition.metadata(), key);
    TL_CHECK(staged && staged->part_count == branch.staged_part_count);
    staged->is_committed = true;
    PutMetadata(key, *staged, &metadata);
    const Lsn lsn = AppendPreparedState(shard, RecordType::kStagedCommit, branch, timestamp,
                                        std::move(metadata));
    branch.write_set->lsn = lsn;
    NoteTableWrites(shard, branch, lsn);
    return lsn;
  }
  const auto write_set = CreateWriteSet(shard, branch, WriteSet::State::kPending, timestamp);
  write_set->lsn =
      AppendRows(shard, RecordType::kCommit, branch, write_set, metadata, Urgency::kImmediate);
  for (const auto& increment : branch.escrow.increments()) {
    increment.counter->value_lsn = write_set->lsn;
  }
  partition.versions().AddWriteSet(write_set);
  NoteTableWrites(shard, branch, write_set->lsn);
  return write_set->lsn;
}

Lsn AppendPrepareRecord(ShardState& shard, Branch& branch, const Participants& participants) {
  TL_CHECK(branch.commit_dependency == nullptr);
  branch.participants.anchor = participants.anchor;
  // A long list in each branch of the anchor's shard would take quadratic memory and log space.
  if (branch.is_anchor() || participants.partitions.size() <= kMaxSharedParticipantCount)
    branch.participants.partitions = participants.partitions;
  const Lsn lsn =
      AppendPreparedState(shard, RecordType::kPrepare, branch, shard.clock.CreateTimestamp(), {});
  NoteTableWrites(shard, branch, lsn);
  return lsn;
}

Lsn AppendVoteRecord(const Branch& branch) {
  TL_CHECK(branch.vote != Vote::kRevocable);
  std::string metadata;
  PutMetadata(MetadataKey(MetadataKind::kVote, branch.id), branch.vote, &metadata);
  return branch.partition->AppendRecord(
      {.type = branch.vote == Vote::kCounted ? RecordType::kCountVote : RecordType::kWithdrawVote,
       .transaction = branch.id,
       .internal_mutations = metadata},
      Urgency::kImmediate);
}

void AppendFinalRecord(ShardState& shard, const Branch& branch) {
  Partition& partition = *branch.partition;
  const WriteSet& write_set = *branch.write_set;
  TL_CHECK(write_set.IsFinal(), "partition {}", partition.id());
  std::string metadata;
  metadata.reserve(kTypicalMetadataSize);
  DeletePreparedState(branch, &metadata);
  if (write_set.state() != WriteSet::State::kCommitted) {
    partition.versions().RemoveWriteSet(write_set);
    return AppendAbortRecord(partition, branch.id, metadata);
  }
  // A staged branch that commits in one phase has logged its outcome, with its output.
  const MetadataKey key(MetadataKind::kOutcome, branch.id);
  if (!branch.is_staged || !partition.metadata().contains(key.view())) {
    OutcomeValue outcome{write_set.timestamp(), branch.participants.anchor};
    if (branch.is_anchor()) outcome.participants = branch.participants.partitions;
    PutMetadata(key, outcome, &metadata);
  }
  AppendRows(shard, RecordType::kCommitPrepared, branch, branch.write_set, metadata,
             Urgency::kLazy);
}

void AppendStagingAbortRecord(Partition& partition, TransactionId id, uint64_t part_count,
                              bool has_runs) {
  AppendAbortRecord(partition, id, StagedCommitter::EncodeRemoval(id, part_count, has_runs));
}

Lsn AppendLeadershipBarrier(Partition& partition, TransactionId id) {
  return partition.AppendRecord({.timestamp = id.start_timestamp}, Urgency::kImmediate);
}

}  // namespace twinleaf::transaction
