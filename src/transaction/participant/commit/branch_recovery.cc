#include "transaction/participant/commit/branch_recovery.h"

#include <string>
#include <utility>

#include "transaction/participant/commit/branch_records.h"

namespace twinleaf::transaction {
namespace {

void RestoreRangeLocks(Branch& branch) {
  const auto ranges = FindMetadata<List<RangeLockValue>>(
      branch.partition->metadata(), MetadataKey(MetadataKind::kRangeLocks, branch.id));
  if (!ranges) return;
  for (const RangeLockValue& range : *ranges) {
    branch.partition->locks().GrantRange(
        branch, {std::string(range.begin), std::string(range.end)},
        range.is_exclusive ? access::LockMode::kExclusive : access::LockMode::kShared);
  }
}

void RestoreLocks(Branch& branch, const PreparedValue& value) {
  const auto lock = [&](std::string_view key, access::LockMode mode) {
    branch.partition->locks().RestoreKey(branch, key, mode);
  };
  storage::VisitMutations(branch.write_set->increments, [&](const storage::Mutation& mutation) {
    lock(mutation.key, access::LockMode::kIncrement);
  });
  RestoreRangeLocks(branch);
  for (const std::string_view key : value.shared_locks) lock(key, access::LockMode::kShared);
  for (const std::string_view key : value.exclusive_locks) {
    lock(key, access::LockMode::kExclusive);
  }
  storage::VisitMutations(branch.write_set->batch(), [&](const storage::Mutation& mutation) {
    lock(mutation.key, access::LockMode::kExclusive);
  });
}

// Returns false if the rows cannot be read.
bool RecoverBranch(ShardState& shard, const std::shared_ptr<Partition>& partition, TransactionId id,
                   const PreparedValue& value) {
  if (value.timestamp <= partition->limits().closed_timestamp()) return false;
  const storage::Metadata& metadata = partition->metadata();
  const StagedValue staged =
      FindMetadata<StagedValue>(metadata, MetadataKey(MetadataKind::kStaged, id))
          .value_or(StagedValue());
  const uint64_t part_count = staged.part_count;
  const auto write_set = part_count == 0
                             ? std::make_shared<WriteSet>(id, std::string(value.batch))
                             : StagedCommitter::RecoverWrites(shard, *partition, id, staged);
  if (write_set == nullptr) return false;
  write_set->Initialize(WriteSet::State::kPrepared, value.timestamp);
  write_set->increments =
      FindMetadata<std::string_view>(metadata, MetadataKey(MetadataKind::kIncrements, id))
          .value_or("");
  write_set->field_codec = shard.field_codec;

  Branch& branch = *shard.branches.FindOrCreateBranch(id, partition);
  branch.tables = value.tables;
  branch.is_staged = part_count != 0;
  branch.staged_part_count = part_count;
  branch.write_set = write_set;
  branch.prepare_timestamp = value.timestamp;
  branch.participants = {value.anchor, value.participants};
  branch.vote =
      FindMetadata<Vote>(metadata, MetadataKey(MetadataKind::kVote, id)).value_or(Vote::kRevocable);
  branch.ticks_until_resolution = 1;
  branch.SetState(Branch::State::kPreparePending);
  branch.SetState(Branch::State::kPrepared);
  partition->escrow().RestoreIncrements(branch.escrow, write_set->increments);
  shard.branches.AddMemory(branch, write_set->batch().size());
  partition->versions().AddWriteSet(write_set);
  if (staged.has_runs) {
    branch.spilled_runs = write_set->spilled_runs;
    partition->locks().RemoveSpilledLocks(branch, /*includes_ranges=*/false);
  }
  RestoreLocks(branch, value);
  return true;
}

}  // namespace

bool RecoverBranches(ShardState& shard, BranchFinalizer& finalizer,
                     const std::shared_ptr<Partition>& partition) {
  // Far more than the largest branch has. A malformed count must not size an allocation.
  constexpr uint64_t kMaxPartCount = uint64_t{1} << 22;
  bool is_readable = true;
  VisitMetadata<TransactionId, StagedValue>(
      partition->metadata(), MetadataKind::kStaged, [&](TransactionId, const StagedValue& staged) {
        is_readable &= staged.has_runs || staged.part_count <= kMaxPartCount;
      });
  VisitMetadata<TransactionId, PreparedValue>(
      partition->metadata(), MetadataKind::kPrepared,
      [&](TransactionId id, const PreparedValue& value) {
        is_readable = is_readable && RecoverBranch(shard, partition, id, value);
      });
  VisitMetadata<TransactionId, StagedValue>(
      partition->metadata(), MetadataKind::kStaged,
      [&](TransactionId id, const StagedValue& staged) {
        if (!is_readable) return;
        const BranchPointer branch = shard.branches.FindBranch(id, partition->id());
        if (branch == nullptr) {
          if (partition->is_writable())
            AppendStagingAbortRecord(*partition, id, staged.part_count, staged.has_runs);
        } else if (staged.is_committed) {
          finalizer.CommitPrepared(branch, branch->prepare_timestamp);
          // If it stayed prepared, its coordinator could withdraw the vote of a committed
          // transaction.
          is_readable = branch->is_decided();
        }
      });
  return is_readable;
}

}  // namespace twinleaf::transaction
