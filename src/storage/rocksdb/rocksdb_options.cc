#include "storage/rocksdb/rocksdb_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdarg>
#include <cstdio>

#include "storage/key_prefix.h"
#include "storage/rocksdb/block_load_monitor.h"
#include "storage/rocksdb/rocksdb_ingester.h"
#include "storage/rocksdb/tree_memtable.h"
#include "storage/rocksdb/uncached_snapshot.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kMinLevelSize = 16 << 20;
constexpr size_t kMaxFileSize = 64 << 20;
constexpr size_t kMinBlockCacheShardSize = 8 << 20;
// A file is compacted at once if half of this many adjacent entries are deletions.
constexpr size_t kDeletionWindowSize = 8192;

// Writes RocksDB's errors to the node's log, and its warnings at the debug level. The file logger
// of RocksDB 7.8 fails an assertion when it writes again after an error, as on a full disk.
class NodeLogger final : public rocksdb::Logger {
 public:
  NodeLogger() : Logger(rocksdb::WARN_LEVEL) {}

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}

  [[gnu::format(printf, 3, 0)]] void Logv(rocksdb::InfoLogLevel level, const char* format,
                                          va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL || level == rocksdb::HEADER_LEVEL) return;
    std::array<char, 1024> text{};
    if (std::vsnprintf(text.data(), text.size(), format, arguments) < 0) return;
    spdlog::log(level == rocksdb::WARN_LEVEL ? spdlog::level::debug : spdlog::level::err,
                "RocksDB: {}", text.data());
  }
};

}  // namespace

// A filter or an index is one block of up to a few MiB. With RocksDB's default of 64 shards, a few
// of them overflow a shard of a small cache, and most uncached reads then load one again.
std::shared_ptr<rocksdb::Cache> CreateBlockCache(size_t capacity) {
  const size_t shard_count = std::clamp(capacity / kMinBlockCacheShardSize, size_t{1}, size_t{64});
  rocksdb::LRUCacheOptions options;
  options.capacity = capacity;
  options.num_shard_bits = std::countr_zero(std::bit_floor(shard_count));
  options.high_pri_pool_ratio = 0.9;
  return WrapBlockCache(rocksdb::NewLRUCache(options));
}

rocksdb::Options MakeRocksDbOptions(size_t write_buffer_size,
                                    const std::shared_ptr<rocksdb::Cache>& cache,
                                    rocksdb::Env* environment, io::WorkerPool* workers) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = cache;
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(8));
  // Index and filter blocks count against the cache, so memory does not grow with the data.
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.index_block_restart_interval = 4;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.env = environment;
  options.prefix_extractor = CreatePrefixExtractor();
  // Filters for the last level would take ten times the memory of all others.
  options.optimize_filters_for_hits = true;
  options.compaction_readahead_size = 256 << 10;
  // Each compaction of level 0 rewrites the whole next level, so that must not be much larger.
  options.max_bytes_for_level_base = std::max(4 * write_buffer_size, kMinLevelSize);
  options.target_file_size_base = std::min(options.max_bytes_for_level_base, kMaxFileSize);
  options.statistics = CreateBlockLoadMonitor();
  // A cache-only Get() reports an empty value, not a miss, for a file that is not open.
  options.max_open_files = -1;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  // Any list disables the trivial move of single level-0 files, which in RocksDB 7.8 can overlap a
  // running compaction and abort the process.
  options.compression_per_level = {rocksdb::kLZ4Compression};
  options.table_properties_collector_factories = {
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindowSize, kDeletionWindowSize / 2)};
  options.level_compaction_dynamic_level_bytes = true;
  options.write_buffer_size = write_buffer_size;
  options.max_write_buffer_number = 64;
  options.level0_slowdown_writes_trigger = 1000;
  options.level0_stop_writes_trigger = 1000;
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_factory =
      CreateTreeMemtableFactory(kMaxWriteBufferCount * write_buffer_size, workers);
  options.allow_concurrent_memtable_write = false;
  options.sst_partitioner_factory = CreateLoadPartitionerFactory();
  options.max_background_jobs = 4;
  options.bytes_per_sync = 1 << 20;
  options.avoid_unnecessary_blocking_io = true;
  options.avoid_flush_during_shutdown = true;
  options.skip_stats_update_on_db_open = true;
  options.allow_fallocate = false;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<NodeLogger>();
  return options;
}

std::unique_ptr<rocksdb::SstFileWriter> CreateTableWriter(const rocksdb::Options& options,
                                                          bool may_use_reserve) {
  return std::make_unique<rocksdb::SstFileWriter>(
      rocksdb::EnvOptions(), options, nullptr,
      /*invalidate_page_cache=*/false,
      may_use_reserve ? rocksdb::Env::IO_HIGH : rocksdb::Env::IO_LOW, /*skip_filters=*/true);
}

}  // namespace twinleaf::storage
