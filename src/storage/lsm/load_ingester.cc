#include "storage/lsm/load_ingester.h"

#include <atomic>
#include <mutex>
#include <optional>

#include "base/errors.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kIngestionThreadCount = 2;
constexpr int kBuildNiceness = 10;
// Beyond this many tables of one load and partition, small indexes share tables of this size.
constexpr size_t kMaxSmallTableCount = 8;
constexpr uint64_t kMinSharedTableSize = uint64_t{4} << 20;

Status MakeCancellationError() { return MakeError(errors::kRetryable, "the load was cancelled"); }

}  // namespace

// One load in one partition.
class LoadIngester::Load {
 public:
  Load(LsmTree* tree, PartitionId partition, access::LoadId id)
      : tree_(*tree), partition_(partition), id_(id) {}

  bool is_ingested() const { return is_ingested_; }
  void Cancel() { is_cancelled_ = true; }

  StatusOr<uint64_t> Advance(access::LoadStage stage, bool needs_marker, const TreeReader& rows,
                             LsmTree::LayerNumber layer_number) {
    const std::lock_guard lock(stage_mutex_);
    if (needs_marker) {
      std::string value;
      TL_ASSIGN_OR_RETURN(const bool has_marker,
                          rows.Get(EncodeStoreKey(partition_, access::MakeMarkerKey(id_, stage)),
                                   ReadMode::kBlocking, &value));
      if (!has_marker) return MakeError(errors::kRetryable, "the copy lacks the load's marker");
    }
    if (is_ingested_) return entry_count_;
    if (!tables_) {
      // Without a marker, a committed record needs the tables, and an error stops the node.
      TL_ASSIGN_OR_RETURN(tables_, BuildTables(rows, /*may_use_reserve=*/!needs_marker));
    }
    if (stage == access::LoadStage::kBuild) return entry_count_;
    // Earlier deletions must lie below the new rows. And an ingestion is durable at once, so the
    // partition's state must reach the disk before it.
    TL_RETURN_IF_ERROR(tree_.WaitForFlush(layer_number));
    const TableRun tables = *std::exchange(tables_, std::nullopt);
    TL_ASSIGN_OR_RETURN(is_ingested_, tree_.editor().IngestRun(tables, is_cancelled_));
    if (!is_ingested_) return MakeCancellationError();
    return entry_count_;
  }

 private:
  // A table normally has entries of one index, so that its range covers no other keys.
  StatusOr<TableRun> BuildTables(const TreeReader& rows, bool may_use_reserve) {
    const KeyRange blocks = access::GetBlockRange(id_);
    access::RunMerger entries(rows.Scan(
        {EncodeStoreKey(partition_, blocks.begin), EncodeStoreKey(partition_, blocks.end)},
        ScanDirection::kForward, ReadMode::kBlocking));
    TableRunWriter writer(
        &tree_.directory(),
        {.filter_bits_per_key = kLastFilterBitsPerKey,
         .reserved_size = may_use_reserve ? 0 : tree_.directory().reserved_size()});
    std::string key = EncodeStoreKey(partition_, "");
    for (entry_count_ = 0; entries.Next(); ++entry_count_) {
      if (is_cancelled_) return MakeCancellationError();
      if (!entries.key().starts_with(
              std::string_view(key).substr(kPartitionPrefixSize, access::kIndexPrefixSize)) &&
          (writer.CountFinishedTables() < kMaxSmallTableCount ||
           writer.GetTableSize() >= kMinSharedTableSize)) {
        TL_RETURN_IF_ERROR(writer.FinishTable());
      }
      key.resize(kPartitionPrefixSize);
      key.append(entries.key());
      TL_RETURN_IF_ERROR(writer.AddEntry({key, entries.value()}));
    }
    TL_RETURN_IF_ERROR(entries.status());
    return writer.FinishRun();
  }

  LsmTree& tree_;
  const PartitionId partition_;
  const access::LoadId id_;
  std::mutex stage_mutex_;  // Guards the next two members.
  std::optional<TableRun> tables_;
  uint64_t entry_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_ingested_ = false;
};

LoadIngester::LoadIngester(LsmTree* tree, io::EventLoop* loop)
    : tree_(*tree),
      loop_(loop),
      build_threads_(kIngestionThreadCount, "load-build", kBuildNiceness),
      ingestion_threads_(kIngestionThreadCount, "load-ingestion") {}

LoadIngester::~LoadIngester() {
  for (const auto& [key, load] : loads_) load->Cancel();
}

void LoadIngester::AdvanceLoad(PartitionId partition, access::LoadId load_id,
                               access::LoadStage stage, bool needs_marker, LoadCallback callback) {
  std::shared_ptr<Load>& load = loads_[{partition, load_id}];
  if (load == nullptr) load = std::make_shared<Load>(&tree_, partition, load_id);
  (stage == access::LoadStage::kBuild ? build_threads_ : ingestion_threads_)
      .Submit([this, load, stage, needs_marker, snapshot = tree_.CreateSnapshot(),
               layer_number = tree_.GetLayerNumber(), callback = std::move(callback)]() mutable {
        StatusOr<uint64_t> result = load->Advance(stage, needs_marker, snapshot, layer_number);
        if (HasErrorCode(result.status(), errors::kDiskFull)) {
          result = MakeErrorFromText(errors::kIo, GetMessage(result.status()));
        }
        loop_->Post([result = std::move(result), callback = std::move(callback)]() mutable {
          callback(result);
        });
      });
}

bool LoadIngester::IsIngested(PartitionId partition, access::LoadId load_id) const {
  const auto entry = loads_.find({partition, load_id});
  return entry != loads_.end() && entry->second->is_ingested();
}

void LoadIngester::CancelLoads(PartitionId partition, const KeyRange& range) {
  std::erase_if(loads_, [&](const auto& entry) {
    const auto& [key, load] = entry;
    if (key.first != partition || !range.Contains(access::GetLoadRange(key.second).begin)) {
      return false;
    }
    load->Cancel();
    return true;
  });
}

}  // namespace twinleaf::storage
