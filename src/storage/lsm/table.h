#ifndef TWINLEAF_STORAGE_LSM_TABLE_H_
#define TWINLEAF_STORAGE_LSM_TABLE_H_

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/lsm/entry.h"
#include "storage/lsm/index_cache.h"
#include "storage/lsm/table_format.h"

namespace twinleaf::storage {

// How reads get a filter that is not cached.
enum class FilterUse : uint8_t {
  kRequired,
  // For the last level, where most lookups find their key. Its filters take only spare memory.
  kOptional,
};

// An immutable file of sorted entries. Only the list of its segments must stay in memory.
// Thread-safe. A damaged block gives errors::kCorruption.
class Table : public std::enable_shared_from_this<Table> {
 public:
  // Data blocks of one partition, followed by their BlockIndex and their filter.
  struct Segment {
    uint64_t GetEndOffset() const { return offset + data_size + index_size + filter_size; }

    mutable IndexCache::Slot filter;
    mutable IndexCache::Slot index;
    uint64_t offset = 0;
    uint32_t data_size = 0;
    uint32_t index_size = 0;
    uint32_t filter_size = 0;
    // Inclusive bounds of its keys, which overlap no other segment's. They are the keys themselves
    // at both ends of the table, and wherever those are short.
    std::string_view first_key;
    std::string_view last_key;
  };

  struct Statistics {
    uint64_t entry_count = 0;
    uint64_t deletion_count = 0;
    // The largest excess of deletions over rows among adjacent entries.
    uint64_t max_deletion_excess = 0;
  };

  struct PinnedIndex {
    IndexCache::Handle handle;
    BlockIndex index;
  };

  // `disk` and `cache` must outlive the table.
  Table(io::TableDisk* disk, std::string path, uint64_t number, IndexCache* cache);
  // Blocks, and deletes an obsolete file.
  ~Table();

  // Must succeed before any read. Blocks.
  Status Open();

  StatusOr<LookupResult> Get(const LookupRequest& request, FilterUse filter_use,
                             std::string* value) const;

  // These three need no I/O. The first returns null if `key` is outside all segments.
  const Segment* FindSegment(std::string_view key) const;
  std::span<const Segment> FindSegments(KeyBounds bounds) const;
  // Returns the size of the segments that overlap `bounds`.
  uint64_t EstimateSize(KeyBounds bounds) const;

  // `hash` is that of a key or of a prefix.
  StatusOr<bool> MayContain(const Segment& segment, uint64_t hash, FilterUse filter_use,
                            ReadMode mode) const;
  StatusOr<PinnedIndex> GetIndex(const Segment& segment, ReadMode mode, bool fills_cache) const;
  Status ReadBytes(uint64_t offset, std::span<char> output, ReadMode mode,
                   io::CacheUse cache_use = io::CacheUse::kBuffered) const;
  // `block` was read from `offset`. Returns its contents, which may lie in `buffer`.
  StatusOr<std::string_view> GetBlockContents(uint64_t offset, std::string_view block,
                                              ReadMode mode, ByteBuffer& buffer) const;

  // These two bypass all caches, and block. The first checks the footer and the list of segments,
  // and the second also checks the segment's filter.
  Status CheckStoredDirectory() const;
  StatusOr<PinnedIndex> ReadStoredIndex(const Segment& segment) const;

  // These cache blocks as far as that evicts nothing. They block, and leave errors to later reads.
  void PreloadIndexes() const;
  void PreloadFilters(FilterUse filter_use) const;

  void set_is_obsolete(bool is_obsolete) const { is_obsolete_ = is_obsolete; }
  uint64_t number() const { return number_; }
  const std::string& path() const { return path_; }
  uint64_t instance_id() const { return instance_id_; }
  const io::ImmutableFile& file() const { return *file_; }
  std::span<const Segment> segments() const { return segments_; }
  uint64_t GetSize() const { return segments_.back().GetEndOffset(); }
  const Statistics& statistics() const { return statistics_; }

 private:
  // The first 16 bytes of a key, padded with zeros. They decide most comparisons.
  using KeyHead = unsigned __int128;

  // Returns the index of the first segment whose last key is not below `key`.
  size_t FindLowerBound(std::string_view key) const;
  // Replaces long keys in `segments_` by shorter bounds, and `directory_` by a block with only the
  // bounds. `directory_size` is the size of `directory_` before and after.
  void ShortenBounds(size_t& directory_size);
  // Reads an uncompressed block.
  StatusOr<std::unique_ptr<char[]>> LoadBlock(
      uint64_t offset, size_t size, ReadMode mode,
      io::CacheUse cache_use = io::CacheUse::kBuffered) const;
  StatusOr<std::unique_ptr<char[]>> LoadIndex(const Segment& segment, ReadMode mode,
                                              io::CacheUse cache_use) const;
  StatusOr<IndexCache::Handle> LoadFilter(const Segment& segment, ReadMode mode) const;
  bool HasSpareCache(FilterUse filter_use) const;
  StatusOr<LookupResult> SearchBlock(uint64_t offset, size_t size, const LookupRequest& request,
                                     std::string* value) const;
  Status MakeDamageError(uint64_t offset) const;

  std::vector<KeyHead> last_key_heads_;
  std::vector<Segment> segments_;
  const uint64_t number_;
  IndexCache& cache_;
  const std::string path_;
  io::TableDisk& disk_;
  const uint64_t instance_id_;  // Unique in the process.
  std::unique_ptr<const io::ImmutableFile> file_;
  std::unique_ptr<char[]> directory_;  // Holds the keys of `segments_`.
  size_t resident_size_ = 0;
  Statistics statistics_;
  mutable std::atomic<bool> is_obsolete_ = false;
};

using TablePointer = std::shared_ptr<const Table>;

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_H_
