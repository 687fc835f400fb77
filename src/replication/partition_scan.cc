#include "replication/partition_scan.h"

#include "storage/write_batch.h"

namespace twinleaf::replication {
namespace {

// Records of other partitions wait on the link behind the chunks of a snapshot.
constexpr size_t kChunkSize = size_t{256} << 10;

}  // namespace

PartitionScan::PartitionScan(storage::RowStore& store, PartitionId partition)
    : store_(store), partition_(partition), snapshot_(store.CreateSnapshot()) {
  for (const auto& [key, value] : storage::ListMetadata(store.GetMetadata(partition))) {
    storage::AppendMutation({.key = key, .value = value}, &metadata_);
  }
}

Status PartitionScan::ReadChunk() {
  if (cursor_ == nullptr) {
    cursor_ = snapshot_->ScanStoredRows(partition_);
  }
  rows_.clear();
  while (rows_.size() < kChunkSize) {
    is_finished_ = !cursor_->Next();
    if (is_finished_) break;
    storage::AppendMutation({.key = cursor_->key(), .value = cursor_->value()}, &rows_);
    ++row_count_;
  }
  read_size_ += rows_.size();
  return cursor_->status();
}

// The stored rows are compressed, by about as much as those that have been read.
uint64_t PartitionScan::EstimateRemainingSize() const {
  if (is_finished_) return 0;
  const auto total_size = static_cast<double>(store_.EstimateSize(partition_, {}));
  const auto remaining_size = static_cast<double>(store_.EstimateSize(partition_, cursor_->key()));
  const double ratio = remaining_size < total_size
                           ? static_cast<double>(read_size_) / (total_size - remaining_size)
                           : 1;
  return static_cast<uint64_t>(remaining_size * ratio);
}

}  // namespace twinleaf::replication
