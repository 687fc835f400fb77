#include "archive/base_copy_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

namespace twinleaf::archive {
namespace {

// Some storage reports damage only as a failed read. An outage rarely spares the listing this long.
constexpr int kMaxFailedReadCount = 3;

}  // namespace

StatusOr<bool> BaseCopyVerifier::VerifyNextBlocks(const ArchiveFiles& files, uint64_t cluster_id,
                                                  std::span<const PartitionId> partitions,
                                                  ObjectVerifier::Limits limits) {
  const bool is_same_archive = std::exchange(archive_id_, files.archive_id()) == files.archive_id();
  std::erase_if(latest_copies_, [&](const auto& entry) {
    return !is_same_archive || !std::ranges::binary_search(partitions, entry.first);
  });
  std::map<PartitionId, std::string> errors;
  uint64_t byte_count = 0;
  Status read_status;
  PartitionId last_read_id = 0;
  const size_t copy_count = std::min(limits.object_count, latest_copies_.size());
  for (size_t i = 0; i < copy_count && byte_count < limits.byte_count && read_status.ok(); ++i) {
    auto entry = latest_copies_.lower_bound(next_partition_);
    if (entry == latest_copies_.end()) entry = latest_copies_.begin();
    LatestCopy& latest = entry->second;
    next_partition_ = entry->first + 1;
    if (latest.is_lost) continue;
    last_read_id = entry->first;
    const uint64_t start_offset = latest.offset;
    read_status.Update(files.location().RunOnWorker([&](io::Disk&) {
      const StatusOr<uint64_t> size = VerifyBaseCopy(files.location(), latest.copy,
                                                     limits.byte_count - byte_count, latest.offset);
      byte_count += size.value_or(0);
      // Other errors, such as a timeout, count only if they repeat.
      if (!IsLostObjectError(size.status())) return size.status();
      errors[entry->first] = GetMessage(size.status());
      return OkStatus();
    }));
    if (read_status.ok()) latest.follows_unreadable_copy = false;
    if (read_status.ok() || latest.offset != start_offset) latest.failed_read_count = 0;
  }
  // The listing follows the reads, because a renewal deletes earlier copies.
  TL_ASSIGN_OR_RETURN(const auto copies, ListBaseCopies(files.location()));
  // Storage that is not mounted lists nothing.
  TL_RETURN_IF_ERROR(files.CheckOwner(cluster_id));
  bool has_found_loss = false;
  for (const PartitionId id : partitions) {
    const auto listed = copies.find(id);
    const auto known = latest_copies_.find(id);
    const bool is_listed = listed != copies.end();
    if (is_listed && (known == latest_copies_.end() || listed->second > known->second.copy)) {
      const bool is_unreadable =
          known != latest_copies_.end() && known->second.failed_read_count >= kMaxFailedReadCount;
      latest_copies_[id] = {.copy = listed->second, .follows_unreadable_copy = is_unreadable};
      continue;
    }
    if (known == latest_copies_.end()) continue;
    if (!read_status.ok() && id == last_read_id && !known->second.follows_unreadable_copy &&
        ++known->second.failed_read_count >= kMaxFailedReadCount) {
      errors[id] = GetMessage(read_status);
    }
    if (!is_listed || listed->second != known->second.copy) errors[id] = "it is absent";
    if (!errors.contains(id) || std::exchange(known->second.is_lost, true)) continue;
    spdlog::error("log archive '{}' has lost the base copy of partition {}, which is renewed: {}",
                  files.location().name(), id, errors[id]);
    has_found_loss = true;
  }
  if (has_found_loss || read_status.ok()) return has_found_loss;
  return read_status;
}

std::vector<BaseCopy> BaseCopyVerifier::ListLostCopies() const {
  std::vector<BaseCopy> copies;
  for (const auto& [id, latest] : latest_copies_) {
    if (latest.is_lost) copies.push_back(latest.copy);
  }
  return copies;
}

}  // namespace twinleaf::archive
