#include "archive/base_copy_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

namespace twinleaf::archive {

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
  const size_t copy_count = std::min(limits.object_count, latest_copies_.size());
  for (size_t i = 0; i < copy_count && byte_count < limits.byte_count && read_status.ok(); ++i) {
    auto entry = latest_copies_.lower_bound(next_partition_);
    if (entry == latest_copies_.end()) entry = latest_copies_.begin();
    LatestCopy& latest = entry->second;
    next_partition_ = entry->first + 1;
    if (latest.is_lost) continue;
    read_status.Update(files.location().RunOnWorker([&](io::Disk&) {
      const StatusOr<uint64_t> size = VerifyBaseCopy(files.location(), latest.copy,
                                                     limits.byte_count - byte_count, latest.offset);
      byte_count += size.value_or(0);
      // Other errors, such as a timeout, say nothing about the file.
      if (!IsLostObjectError(size.status())) return size.status();
      errors[entry->first] = GetMessage(size.status());
      return OkStatus();
    }));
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
      latest_copies_[id] = {listed->second};
      continue;
    }
    if (known == latest_copies_.end()) continue;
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
