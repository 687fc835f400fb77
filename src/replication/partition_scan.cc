#include "replication/partition_scan.h"

#include "storage/write_batch.h"

namespace twinleaf::replication {
namespace {

// Records of other partitions wait on the link behind the chunks of a snapshot.
constexpr size_t kChunkSize = size_t{256} << 10;

}  // namespace

std::string EncodeMetadata(const storage::RowStore& store, PartitionId partition) {
  std::string batch;
  for (const auto& [key, value] : storage::ListMetadata(store.GetMetadata(partition))) {
    storage::AppendMutation({.key = key, .value = value}, &batch);
  }
  return batch;
}

PartitionScan::PartitionScan(const storage::RowStore& store, PartitionId partition,
                             std::shared_ptr<storage::RowReader> snapshot)
    : store_(store),
      partition_(partition),
      snapshot_(std::move(snapshot)),
      metadata_(EncodeMetadata(store, partition)) {}

Status PartitionScan::ReadChunk() {
  if (cursor_ == nullptr) {
    cursor_ = snapshot_->Scan(partition_, {.begin = next_key_}, ScanDirection::kForward,
                              storage::ReadMode::kBlocking);
  }
  rows_.clear();
  while (rows_.size() < kChunkSize) {
    is_finished_ = !cursor_->Next();
    if (is_finished_) break;
    storage::AppendMutation({.key = cursor_->key(), .value = cursor_->value()}, &rows_);
    ++row_count_;
  }
  read_size_ += rows_.size();
  if (is_finished_) return cursor_->status();
  next_key_.assign(cursor_->key()).push_back('\0');
  // The buffers of the cursor would keep several copies of a large row until the end of the scan.
  if (rows_.size() > 2 * kChunkSize) cursor_ = nullptr;
  return OkStatus();
}

// The stored rows are compressed, by about as much as those that have been read.
uint64_t PartitionScan::EstimateRemainingSize() const {
  if (is_finished_) return 0;
  const auto total_size = static_cast<double>(store_.EstimateSize(partition_, {}));
  const auto remaining_size = static_cast<double>(store_.EstimateSize(partition_, next_key_));
  const double ratio = remaining_size < total_size
                           ? static_cast<double>(read_size_) / (total_size - remaining_size)
                           : 1;
  return static_cast<uint64_t>(remaining_size * ratio);
}

}  // namespace twinleaf::replication
