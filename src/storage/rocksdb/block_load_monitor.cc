#include "storage/rocksdb/block_load_monitor.h"

#include <cstdint>

namespace twinleaf::storage {
namespace {

struct BlockCounts {
  uint64_t miss_count = 0;
  uint64_t checksum_count = 0;
  uint64_t insertion_count = 0;
  uint64_t unreadable_count = 0;
};

thread_local BlockCounts thread_counts;

class BlockStatistics final : public rocksdb::Statistics {
 public:
  BlockStatistics() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  void recordTick(uint32_t ticker, uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_MISS) thread_counts.miss_count += count;
    if (ticker == rocksdb::BLOCK_CHECKSUM_COMPUTE_COUNT) thread_counts.checksum_count += count;
    if (ticker == rocksdb::BLOCK_CACHE_ADD) thread_counts.insertion_count += count;
  }

  uint64_t getTickerCount(uint32_t) const override { return 0; }
  uint64_t getAndResetTickerCount(uint32_t) override { return 0; }
  void setTickerCount(uint32_t, uint64_t) override {}
  void histogramData(uint32_t, rocksdb::HistogramData*) const override {}
  void recordInHistogram(uint32_t, uint64_t) override {}
};

}  // namespace

std::shared_ptr<rocksdb::Statistics> CreateBlockLoadMonitor() {
  return std::make_shared<BlockStatistics>();
}

void RecordUnreadableBlock() { ++thread_counts.unreadable_count; }

rocksdb::Status MoveIterator(const rocksdb::Iterator& iterator, bool is_cache_only,
                             absl::FunctionRef<void()> move) {
  thread_counts = {};
  move();
  if (!iterator.Valid() && !iterator.status().ok()) return iterator.status();
  if (thread_counts.miss_count <= thread_counts.insertion_count) return rocksdb::Status::OK();
  if (is_cache_only) return rocksdb::Status::Incomplete();
  return thread_counts.checksum_count + thread_counts.unreadable_count >
                 thread_counts.insertion_count
             ? rocksdb::Status::Corruption("a block of a table file is damaged")
             : rocksdb::Status::IOError("cannot read a block of a table file");
}

}  // namespace twinleaf::storage
