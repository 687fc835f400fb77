#ifndef TWINLEAF_STORAGE_LSM_ENTRY_H_
#define TWINLEAF_STORAGE_LSM_ENTRY_H_

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/key_range.h"
#include "base/status.h"
#include "io/table_disk.h"
#include "storage/row_store.h"

// What the parts of the LSM tree exchange. All keys are store keys (storage/store_key.h), and all
// ranges are bounded.
namespace twinleaf::storage {

// Orders the writes of one process. It advances with each snapshot and each range deletion. The
// entries in the levels have sequence 0, because a snapshot keeps the files that it began with.
using Sequence = uint64_t;
inline constexpr Sequence kLatestSequence = UINT64_MAX;

// Copying a larger value would stall an event loop.
inline constexpr size_t kMaxCacheOnlyValueSize = 1 << 20;
// Passing this many deleted or invisible entries takes a fraction of a millisecond.
inline constexpr size_t kMaxCacheOnlySkipCount = 4096;

struct StoredEntry {
  std::string_view key;
  std::string_view value;
  Sequence sequence = 0;
  bool is_deletion = false;
};

// A bounded KeyRange that borrows its keys.
struct KeyBounds {
  KeyBounds(std::string_view begin_key, std::string_view end_key)
      : begin(begin_key), end(end_key) {}
  KeyBounds(const KeyRange& range) : begin(range.begin), end(range.end) {}

  bool empty() const { return begin >= end; }
  bool Contains(std::string_view key) const { return begin <= key && key < end; }
  KeyBounds Intersect(KeyBounds other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }

  std::string_view begin;
  std::string_view end;
};

struct LookupRequest {
  std::string_view key;
  uint64_t key_hash = 0;  // From HashFilterKey().
  Sequence sequence = kLatestSequence;
  ReadMode mode = ReadMode::kBlocking;
  // An entry with a lower sequence counts as a deletion, because a range deletion covers it.
  Sequence min_sequence = 0;
};

enum class LookupResult : uint8_t {
  kNoEntry,  // An older part of the tree may have one.
  kDeleted,
  kFound,
};

// Answers `request` by its newest visible `entry`. Replaces `*value` for kFound.
StatusOr<LookupResult> ResolveLookup(const LookupRequest& request, const StoredEntry& entry,
                                     std::string* value);

struct ScanRequest {
  bool is_forward() const { return direction == ScanDirection::kForward; }

  KeyBounds bounds;
  ScanDirection direction = ScanDirection::kForward;
  Sequence sequence = kLatestSequence;
  ReadMode mode = ReadMode::kBlocking;
  // Of the GetKeyPrefix() of all keys in `bounds`, if they share one.
  std::optional<uint64_t> prefix_hash;
  bool fills_index_cache = true;
  // With kDirect, a blocking scan reads and checks every block that it passes, also if cached.
  io::CacheUse cache_use = io::CacheUse::kBuffered;
};

// Answers a ScanRequest, whose bounds must outlive it, from one part of the tree. It returns the
// newest visible entry of each key, which may be a deletion.
class EntrySource {
 public:
  using Batch = std::span<const StoredEntry>;

  virtual ~EntrySource() = default;

  // The entries are valid until the next call. There are none only at the end.
  virtual StatusOr<Batch> ReadBatch() = 0;
};

// Returns errors::kCacheMiss.
Status GetCacheMissError();

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_ENTRY_H_
