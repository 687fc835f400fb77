#include "transaction/participant/commit/commit_space.h"

#include <algorithm>
#include <memory>

#include "access/key_class.h"
#include "base/errors.h"
#include "topology/change_log_state.h"

namespace twinleaf::transaction {
namespace {

// A leaf cannot refuse the commits of its partner's primaries. If each leaf claims twice the size
// of its own commits, the one with the larger sum has room for those of both.
constexpr uint64_t kClaimFactor = 2;
constexpr uint64_t kMaxUnclaimedSize = uint64_t{2} << 20;
// The log's next segment can need this much.
constexpr uint64_t kMinFreeReserveSize = uint64_t{4} << 20;

bool IsJobRecordKey(std::string_view key) {
  return access::IsStorageIdKey(key) || key.starts_with(topology::kChangeLogKeyPrefix);
}

bool DeletesRows(const BranchPointer& branch) {
  return !branch->is_staged && branch->writes != nullptr &&
         std::ranges::any_of(*branch->writes, [](const auto& write) {
           return !write.second && !IsJobRecordKey(write.first);
         });
}

// A deletion takes space until a compaction merges it with its row. That compaction can take half
// of the free space, so the flushes must fit in the other half.
Status AdmitDeletions(const ShardState& shard, std::span<const BranchPointer> branches) {
  if (std::ranges::none_of(branches, DeletesRows)) return OkStatus();
  storage::FlushSpace space = shard.store->GetFlushSpace();
  for (const BranchPointer& branch : branches) space.unflushed_size += branch->size;
  if (2 * space.unflushed_size + kMinFreeReserveSize <= space.free_size) return OkStatus();
  return MakeError(errors::kRetryable,
                   "No space left on device: the leaf of partition {} has no room for these "
                   "deletions. Delete fewer rows, retry later, or use TRUNCATE or DROP",
                   branches.front()->partition->id());
}

// Returns whether `branch` stores more than what a deletion, or the end of a job, has to record.
bool AddsData(const BranchPointer& branch) {
  if (branch->is_staged || branch->value_size == 0) return false;
  if (branch->spilled_runs != nullptr) return true;
  if (branch->writes == nullptr) return false;
  bool has_deletion = false;
  bool has_view_log_entry = false;
  for (const auto& [key, value] : *branch->writes) {
    if (!value) {
      has_deletion = true;
    } else if (access::IsViewLogKey(key)) {
      has_view_log_entry = true;
    } else if (!IsJobRecordKey(key)) {
      return true;
    }
  }
  // An increment also has such an entry.
  return has_view_log_entry && !has_deletion;
}

}  // namespace

Status AdmitCommit(ShardState& shard, std::span<const BranchPointer> branches) {
  uint64_t size = 0;
  for (const BranchPointer& branch : branches)
    size += branch->is_staged ? 0 : branch->key_size + branch->value_size;
  if (size <= std::min<uint64_t>(shard.options.max_unstaged_size, kMaxUnclaimedSize)) [[likely]] {
    if (!shard.store->IsDiskReserveLow()) return OkStatus();
    if (std::ranges::none_of(branches, AddsData)) return AdmitDeletions(shard, branches);
    // The master now lets a partner with space take over.
    return MakeError(errors::kRetryable,
                     "No space left on device: the leaf of partition {} accepts only deletions",
                     branches.front()->partition->id());
  }
  for (const BranchPointer& branch : branches) {
    if (branch->is_staged || branch->has_ended()) continue;
    ClaimCommitSpace(shard, *branch, branch->key_size + branch->value_size);
  }
  Status status;
  for (const BranchPointer& branch : branches) {
    if (branch->disk_claim == nullptr) continue;
    status = CheckCommitSpace(shard, *branch);
    break;
  }
  const auto needs_claim = [](const BranchPointer& branch) {
    return branch->is_staged || branch->spilled_runs != nullptr || AddsData(branch);
  };
  if (status.ok() || std::ranges::any_of(branches, needs_claim) ||
      std::ranges::none_of(branches, DeletesRows) || !AdmitDeletions(shard, branches).ok()) {
    return status;
  }
  for (const BranchPointer& branch : branches) branch->disk_claim.reset();
  return OkStatus();
}

void ClaimCommitSpace(ShardState& shard, Branch& branch, uint64_t byte_count) {
  if (branch.disk_claim == nullptr)
    branch.disk_claim = std::make_unique<storage::DiskClaim>(shard.store->GetClaimedDiskSize());
  branch.disk_claim->Resize(kClaimFactor * byte_count);
}

void ReleaseCommitSpace(Branch& branch, uint64_t byte_count) {
  if (branch.disk_claim != nullptr) branch.disk_claim->Release(kClaimFactor * byte_count);
}

Status CheckCommitSpace(const ShardState& shard, const Branch& branch) {
  if (branch.disk_claim == nullptr || shard.store->GetFreeDiskSize() > 0) return OkStatus();
  return MakeError(errors::kTemporarySpaceFull,
                   "The leaf of partition {} has no disk space to commit the transaction. Its "
                   "large commits need {} free bytes beyond the reserve for its log",
                   branch.partition->id(), shard.store->GetClaimedDiskSize()->load());
}

}  // namespace twinleaf::transaction
