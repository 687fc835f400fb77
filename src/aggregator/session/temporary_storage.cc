#include "aggregator/session/temporary_storage.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>

#include "access/temporary_blocks.h"
#include "aggregator/catalog_entries.pb.h"
#include "aggregator/sql_thread.h"
#include "base/cluster_version.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "execution/table_codec.h"

namespace twinleaf::aggregator {
namespace {

using catalog::StorageId;

constexpr const char* kBlocksKey = "temporary_ids";
constexpr uint32_t kBlockSize = access::kTemporaryBlockSize;
constexpr uint32_t kBlockCount = access::kTemporaryBlockCount;
static_assert(catalog::kFirstTemporaryId == access::kFirstTemporaryTableId);
// A deletion is a log record in every partition, so one serves all tables of this period.
constexpr Duration kDeletionPeriod = std::chrono::seconds(5);

StatusOr<TemporaryIdBlocks> ReadBlocks(const topology::ClusterMap& map) {
  const auto& entries = map.state().catalog().entries();
  const auto entry = entries.find(kBlocksKey);
  if (entry == entries.end()) return TemporaryIdBlocks();
  return catalog::ParseEntry<TemporaryIdBlocks>(entry->second);
}

// Deletes the rows of `id_count` ids from each of `first_ids`.
Status DeleteRows(std::vector<StorageId> first_ids, uint32_t id_count, access::DataClient& client) {
  std::ranges::sort(first_ids);
  std::vector<KeyRange> ranges;
  for (const StorageId id : first_ids) {
    if (ranges.empty() || ranges.back().end != execution::MakeKeyPrefix(id))
      ranges.push_back({execution::MakeKeyPrefix(id)});
    ranges.back().end = execution::MakeKeyPrefix(id + id_count);
  }
  return client.RaiseTableBarrier({catalog::kFirstTemporaryId, 0}, ranges);
}

// The tables of a block that is acquired after `catalog_version` have at least this version, and
// those of an earlier owner have lower ones.
uint64_t GetFirstTableVersion(uint64_t catalog_version) { return catalog_version << 32; }

// An owner that was removed may still run, and must not find its tables empty.
Status RaiseBlockBarriers(std::span<const StorageId> first_ids, SqlThread& thread) {
  // An aggregator of an earlier version could acquire a block with table versions below its
  // barrier.
  if (thread.GetClusterVersion() < cluster_version::kSafetyFixes) return OkStatus();
  const uint64_t version =
      GetFirstTableVersion(thread.control().GetMap()->state().catalog().version());
  for (const StorageId first_id : first_ids) {
    const std::optional<TableId> barrier_id = access::FindBlockBarrierId(first_id);
    if (barrier_id)
      TL_RETURN_IF_ERROR(thread.data_client().RaiseTableBarrier({*barrier_id, version}, {}));
  }
  return OkStatus();
}

}  // namespace

TemporaryStorage::TemporaryStorage(SqlThread* thread, bool reclaims_blocks)
    : thread_(*thread), fibers_(thread->environment().loop) {
  if (!reclaims_blocks) return;
  thread->control().AddMapListener([this, storage = weak_factory_.GetPointer()] {
    if (!storage || is_reclaiming_ || ListAbandonedBlocks().empty()) return;
    is_reclaiming_ = true;
    fibers_.Start([this] {
      ReclaimBlocks();
      is_reclaiming_ = false;
    });
  });
}

Status TemporaryStorage::AssignStorage(catalog::Table& table, MonotonicTime snapshot_time) {
  for (catalog::Index& index : table.indexes) {
    TL_ASSIGN_OR_RETURN(index.id, AllocateId(snapshot_time));
  }
  for (catalog::Column& column : table.columns) {
    if (column.sequence_id == 0) continue;
    TL_ASSIGN_OR_RETURN(column.sequence_id, AllocateId(snapshot_time));
  }
  table.id = table.GetPrimaryIndex().id;
  table.version = next_table_version_++;
  return OkStatus();
}

void TemporaryStorage::ReleaseStorage(std::span<const StorageId> ids, bool is_reusable) {
  const bool is_deleting = !released_ids_.empty();
  for (const StorageId id : ids) {
    thread_.server().sequences.RemoveSequence(id);
    released_ids_.push_back({id, is_reusable});
  }
  if (!is_deleting) fibers_.Start([this] { DeleteReleasedRows(); });
}

void TemporaryStorage::PreventReuseOfReleasedIds() {
  free_ids_.clear();
  for (ReleasedId& released : released_ids_) released.is_reusable = false;
}

StatusOr<StorageId> TemporaryStorage::AllocateId(MonotonicTime snapshot_time) {
  if (!free_ids_.empty() && free_ids_.front().deletion_time + kDeletionPeriod < snapshot_time) {
    const StorageId id = free_ids_.front().id;
    free_ids_.pop_front();
    return id;
  }
  while (next_id_ == end_id_) TL_RETURN_IF_ERROR(AcquireBlock());
  return next_id_++;
}

Status TemporaryStorage::AcquireBlock() {
  StorageId first_id = 0;
  const Status status = thread_.ChangeCatalog([&](const Metadata& metadata,
                                                  catalog::CatalogEditor& editor) -> Status {
    const topology::Node* node = thread_.FindLocalNode();
    TL_ASSIGN_OR_RETURN(TemporaryIdBlocks blocks, ReadBlocks(*thread_.control().GetMap()));
    if (next_id_ != end_id_ || node == nullptr || blocks.owners().size() >= kBlockCount / 2)
      return MakeError(errors::kRetryable,
                       "This aggregator cannot get storage ids for temporary tables");
    // A random block is unlikely to be one whose entry a forced election has lost.
    do {
      first_id =
          catalog::kFirstTemporaryId + (*thread_.environment().random)() % kBlockCount * kBlockSize;
    } while (blocks.owners().contains(first_id));
    TemporaryIdBlocks::Owner& owner = (*blocks.mutable_owners())[first_id];
    owner.set_node_id(node->id());
    owner.set_boot_id(node->boot_id());
    editor.PutEntry(kBlocksKey, catalog::SerializeEntry(blocks));
    next_table_version_ = std::max(next_table_version_, GetFirstTableVersion(metadata.version()));
    return OkStatus();
  });
  if (next_id_ != end_id_) return OkStatus();  // Another session was faster.
  // The statement has no effect either way, and that error would mean that its transaction is over.
  if (HasErrorCode(status, errors::kOutcomeUnknown)) {
    return MakeError(errors::kNoMaster,
                     "The master aggregator failed while it assigned storage ids for temporary "
                     "tables");
  }
  TL_RETURN_IF_ERROR(status);
  next_id_ = first_id;
  end_id_ = first_id + kBlockSize;
  return OkStatus();
}

void TemporaryStorage::DeleteReleasedRows() {
  while (!released_ids_.empty()) {
    io::SleepFiber(kDeletionPeriod);
    std::vector<StorageId> ids(released_ids_.size());
    std::ranges::transform(released_ids_, ids.begin(), &ReleasedId::id);
    if (!DeleteRows(ids, 1, thread_.data_client()).ok()) continue;
    for (const auto& [id, is_reusable] : std::span(released_ids_).first(ids.size())) {
      if (is_reusable) free_ids_.push_back({id, thread_.GetTime()});
    }
    released_ids_.erase(released_ids_.begin(), released_ids_.begin() + std::ssize(ids));
  }
}

// A node that is only down can come back with its sessions.
std::vector<StorageId> TemporaryStorage::ListAbandonedBlocks() const {
  const topology::ClusterMap& map = *thread_.control().GetMap();
  std::vector<StorageId> first_ids;
  if (map.state().master_id() != thread_.control().GetNodeId()) return first_ids;
  const TemporaryIdBlocks blocks = ReadBlocks(map).value_or(TemporaryIdBlocks());
  for (const auto& [first_id, owner] : blocks.owners()) {
    const topology::Node* node = map.FindNode(owner.node_id());
    if (node == nullptr || node->boot_id() != owner.boot_id()) first_ids.push_back(first_id);
  }
  return first_ids;
}

void TemporaryStorage::ReclaimBlocks() {
  while (true) {
    io::SleepFiber(kDeletionPeriod);
    const std::vector<StorageId> first_ids = ListAbandonedBlocks();
    if (first_ids.empty()) return;
    if (!RaiseBlockBarriers(first_ids, thread_).ok() ||
        !DeleteRows(first_ids, kBlockSize, thread_.data_client()).ok()) {
      continue;
    }
    const auto remove_blocks = [&](const Metadata&, catalog::CatalogEditor& editor) -> Status {
      TL_ASSIGN_OR_RETURN(TemporaryIdBlocks blocks, ReadBlocks(*thread_.control().GetMap()));
      for (const StorageId first_id : first_ids) blocks.mutable_owners()->erase(first_id);
      editor.PutEntry(kBlocksKey, catalog::SerializeEntry(blocks));
      return OkStatus();
    };
    thread_.ChangeCatalog(remove_blocks).IgnoreError();
  }
}

}  // namespace twinleaf::aggregator
