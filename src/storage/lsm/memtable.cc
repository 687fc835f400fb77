#include "storage/lsm/memtable.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/node_memory.h"
#include "storage/lsm/bloom_filter.h"
#include "storage/store_key.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kBytesPerFilterWord = 256;
// A seek costs about as much as this many steps over the versions of a key.
constexpr size_t kMaxVersionStepCount = 8;
constexpr size_t kFirstBatchSize = 8;
constexpr size_t kMaxBatchSize = 64;

uint64_t GetFilterMask(uint64_t hash) {
  uint64_t mask = 0;
  for (int i = 0; i < 4; ++i, hash >>= 6) mask |= uint64_t{1} << hash % 64;
  return mask;
}

template <typename T>
std::string_view GetBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

}  // namespace

class Memtable::Source final : public EntrySource {
 public:
  Source(std::shared_ptr<const Memtable> memtable, const ScanRequest& request)
      : memtable_(std::move(memtable)),
        request_(request),
        iterator_(&memtable_->tree_),
        entries_(kFirstBatchSize) {
    request.is_forward() ? iterator_.Seek({request.bounds.begin, kLatestSequence})
                         : iterator_.SeekBefore({request.bounds.end, kLatestSequence});
  }

  StatusOr<Batch> ReadBatch() override {
    if (std::exchange(has_read_batch_, true) && entries_.size() < kMaxBatchSize &&
        request_.mode == ReadMode::kBlocking)
      entries_.resize(2 * entries_.size());
    size_t entry_count = 0;
    for (size_t key_count = 0; entry_count < entries_.size() && iterator_.is_valid(); ++key_count) {
      if (key_count == kMaxCacheOnlySkipCount && request_.mode == ReadMode::kCacheOnly) {
        return GetCacheMissError();
      }
      const std::string_view key = InternalKey(iterator_.entry()).user_key;
      if (request_.is_forward() ? key >= request_.bounds.end : key < request_.bounds.begin) break;
      if (const auto entry = PassVersions(key)) entries_[entry_count++] = *entry;
    }
    return Batch(entries_).first(entry_count);
  }

 private:
  // Moves past the entries of `key`, and returns the newest visible one.
  std::optional<StoredEntry> PassVersions(std::string_view key) {
    std::optional<StoredEntry> visible;
    for (size_t step_count = 0; iterator_.is_valid(); ++step_count) {
      const InternalKey version(iterator_.entry());
      if (step_count > 0 && version.user_key != key) break;
      if (step_count == kMaxVersionStepCount) {
        request_.is_forward() ? iterator_.Seek({key, 0})
                              : iterator_.SeekBefore({key, kLatestSequence});
        return memtable_->FindEntry(key, request_.sequence);
      }
      if (version.sequence <= request_.sequence &&
          (!visible || version.sequence > visible->sequence)) {
        visible = DecodeEntry(iterator_.entry());
      }
      request_.is_forward() ? iterator_.Next() : iterator_.Previous();
    }
    return visible;
  }

  const std::shared_ptr<const Memtable> memtable_;
  const ScanRequest request_;
  EntryTree::Iterator iterator_;
  absl::InlinedVector<StoredEntry, kFirstBatchSize> entries_;
  bool has_read_batch_ = false;
};

Memtable::Memtable(size_t expected_size, BlockPool* pool)
    : arena_(pool),
      tree_([this](size_t size) { return arena_.AllocateBytes(size); }),
      filter_(expected_size / kBytesPerFilterWord + 1) {}

Memtable::~Memtable() {
  // Releases make the node purge its allocator, and a replica has no statements that cause any.
  MemoryReservation().ForceResize(GetSize());
}

void Memtable::AddEntry(const StoredEntry& entry) {
  InsertEntry({entry.key, entry.sequence}, entry.is_deletion ? Kind::kDeletion : Kind::kRow,
              entry.value);
}

// The InternalKey is followed by the kind, the size of the payload, and the payload.
void Memtable::InsertEntry(const InternalKey& key, Kind kind, std::string_view payload) {
  const uint64_t hashes[] = {HashFilterKey(key.user_key),
                             HashFilterKey(GetKeyPrefix(key.user_key))};
  // The filter's words arrive from memory during the insertion.
  for (const uint64_t hash : hashes) __builtin_prefetch(&filter_[GetFilterIndex(hash)]);
  std::string key_size;
  ByteWriter(&key_size).WriteVarint(key.user_key.size() + sizeof(key.sequence));
  const auto payload_size = static_cast<uint32_t>(payload.size());
  const std::string_view fields[] = {key_size,       key.user_key,           GetBytes(key.sequence),
                                     GetBytes(kind), GetBytes(payload_size), payload};
  size_t size = 0;
  for (const std::string_view field : fields) size += field.size();
  char* const entry = arena_.AllocateBytes(size);
  char* position = entry;
  for (const std::string_view field : fields) position += field.copy(position, field.size());
  tree_.Insert(entry);
  for (const uint64_t hash : hashes) {
    std::atomic<uint64_t>& word = filter_[GetFilterIndex(hash)];
    word.store(word.load(std::memory_order_relaxed) | GetFilterMask(hash),
               std::memory_order_relaxed);
  }
}

StoredEntry Memtable::DecodeEntry(const char* bytes) {
  const InternalKey key(bytes);
  const char* position = key.user_key.data() + key.user_key.size() + sizeof(key.sequence);
  const auto kind = static_cast<Kind>(*position++);
  uint32_t payload_size = 0;
  std::memcpy(&payload_size, position, sizeof(payload_size));
  position += sizeof(payload_size);
  return {key.user_key, {position, payload_size}, key.sequence, kind == Kind::kDeletion};
}

bool Memtable::MayContain(uint64_t hash) const {
  const uint64_t mask = GetFilterMask(hash);
  return (filter_[GetFilterIndex(hash)].load(std::memory_order_relaxed) & mask) == mask;
}

std::optional<StoredEntry> Memtable::FindEntry(std::string_view key, Sequence sequence) const {
  EntryTree::Iterator iterator(&tree_);
  iterator.Seek({key, sequence});
  if (!iterator.is_valid()) return std::nullopt;
  const StoredEntry entry = DecodeEntry(iterator.entry());
  return entry.key == key ? std::optional(entry) : std::nullopt;
}

std::unique_ptr<EntrySource> Memtable::CreateSource(const ScanRequest& request) const {
  if (request.prefix_hash && !MayContain(*request.prefix_hash)) return nullptr;
  return std::make_unique<Source>(shared_from_this(), request);
}

Status Memtable::VisitEntries(absl::FunctionRef<Status(const StoredEntry&)> visit) const {
  EntryTree::Iterator iterator(&tree_);
  for (iterator.Seek({"", kLatestSequence}); iterator.is_valid(); iterator.Next()) {
    TL_RETURN_IF_ERROR(visit(DecodeEntry(iterator.entry())));
  }
  return OkStatus();
}

}  // namespace twinleaf::storage
