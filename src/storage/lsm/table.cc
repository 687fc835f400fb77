#include "storage/lsm/table.h"

#include <algorithm>
#include <initializer_list>
#include <utility>

#include "base/errors.h"
#include "storage/lsm/bloom_filter.h"
#include "storage/lsm/non_blocking_reader.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kMaxRetainedBufferSize = 64 << 10;

// The data block of a thread's latest lookup, which the lookups of adjacent keys need again.
struct RecentBlock {
  uint64_t table_instance_id = 0;
  uint64_t offset = 0;
  std::string_view contents;
  ByteBuffer stored_bytes;
  ByteBuffer uncompressed_bytes;
};

// Longer keys stay in memory only as far as they are needed to tell the segments apart.
constexpr size_t kMaxBoundSize = 256;

std::atomic<uint64_t> table_instance_count = 0;

unsigned __int128 GetKeyHead(std::string_view key) {
  uint64_t words[2] = {};
  key.copy(reinterpret_cast<char*>(words), sizeof(words));
  return static_cast<unsigned __int128>(__builtin_bswap64(words[0])) << 64 |
         __builtin_bswap64(words[1]);
}

// Returns the size of a start of `key` that extends beyond what `key` shares with `neighbors`.
size_t GetBoundSize(std::string_view key, std::initializer_list<std::string_view> neighbors) {
  size_t size = kMaxBoundSize;
  for (const std::string_view other : neighbors) {
    if (other == key) continue;
    size = std::max<size_t>(size, std::ranges::mismatch(key, other).in1 - key.begin() + 2);
  }
  return size;
}

// Returns a key that is not below `key`, and has at least its first `min_size - 1` bytes.
std::string MakeUpperBound(std::string_view key, size_t min_size) {
  const size_t index = key.find_first_not_of('\xff', min_size - 1);
  if (index == std::string_view::npos || index + 1 == key.size()) return std::string(key);
  std::string bound(key.substr(0, index + 1));
  bound.back() = static_cast<char>(static_cast<uint8_t>(bound.back()) + 1);
  return bound;
}

}  // namespace

Table::Table(io::TableDisk* disk, std::string path, uint64_t number, IndexCache* cache)
    : number_(number),
      cache_(*cache),
      path_(std::move(path)),
      disk_(*disk),
      instance_id_(++table_instance_count) {}

Table::~Table() {
  for (const Segment& segment : segments_) {
    cache_.Remove(segment.index);
    cache_.Remove(segment.filter);
  }
  cache_.AddResidentSize(-static_cast<ptrdiff_t>(resident_size_));
  // After a failure, the next start deletes the file.
  if (is_obsolete_) disk_.RemoveImmutableFile(path_).IgnoreError();
}

Status Table::Open() {
  auto file = disk_.OpenImmutableFile(path_);
  if (HasErrorCode(file.status(), errors::kFileNotFound)) {
    return MakeError(errors::kCorruption, "{} is missing", path_);
  }
  TL_ASSIGN_OR_RETURN(file_, std::move(file));
  if (file_->GetSize() < kFooterSize) return MakeDamageError(0);
  const uint64_t footer_offset = file_->GetSize() - kFooterSize;
  TL_ASSIGN_OR_RETURN(const auto footer,
                      LoadBlock(footer_offset, kFooterSize, ReadMode::kBlocking));
  ByteReader reader({footer.get(), kFooterSize});
  const auto directory_offset = reader.ReadFixed<uint64_t>();
  if (const auto version = reader.ReadFixed<uint32_t>(); version != kLsmFormatVersion) {
    return MakeError(errors::kUnsupported, "{} has format version {}, expected {}", path_, version,
                     kLsmFormatVersion);
  }
  if (directory_offset > footer_offset) return MakeDamageError(footer_offset);
  size_t directory_size = footer_offset - directory_offset;
  TL_ASSIGN_OR_RETURN(directory_, LoadBlock(directory_offset, directory_size, ReadMode::kBlocking));
  reader = ByteReader({directory_.get(), directory_size - sizeof(BlockTrailer)});
  statistics_ = {reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()};
  segments_ = std::vector<Segment>(reader.ReadCount());
  last_key_heads_.reserve(segments_.size());
  uint64_t offset = 0;
  for (Segment& segment : segments_) {
    segment.offset = offset;
    segment.data_size = reader.ReadVarint();
    segment.index_size = reader.ReadVarint();
    segment.filter_size = reader.ReadVarint();
    segment.first_key = reader.ReadString();
    segment.last_key = reader.ReadString();
    const bool is_ordered =
        segment.first_key <= segment.last_key &&
        (last_key_heads_.empty() || (&segment - 1)->last_key < segment.first_key);
    if (!is_ordered || segment.filter_size < sizeof(BlockTrailer) ||
        !IsValidFilterSize(segment.filter_size - sizeof(BlockTrailer))) {
      return MakeDamageError(directory_offset);
    }
    last_key_heads_.push_back(GetKeyHead(segment.last_key));
    offset = segment.GetEndOffset();
  }
  if (!reader.ok() || segments_.empty() || offset != directory_offset) {
    return MakeDamageError(directory_offset);
  }
  ShortenBounds(directory_size);
  resident_size_ = directory_size + segments_.size() * (sizeof(Segment) + sizeof(KeyHead));
  cache_.AddResidentSize(resident_size_);
  return OkStatus();
}

void Table::ShortenBounds(size_t& directory_size) {
  if (directory_size <= segments_.size() * 4 * kMaxBoundSize) return;
  // Both bounds keep the prefix that a segment's keys share, because its BlockIndex omits that.
  std::vector<std::string> bounds;
  for (size_t i = 0; i < segments_.size(); ++i) {
    const std::string_view first = segments_[i].first_key;
    const std::string_view last = segments_[i].last_key;
    bounds.emplace_back(
        i == 0 ? first : first.substr(0, GetBoundSize(first, {segments_[i - 1].last_key, last})));
    bounds.push_back(
        i + 1 == segments_.size()
            ? std::string(last)
            : MakeUpperBound(last, GetBoundSize(last, {first, segments_[i + 1].first_key})));
  }
  directory_size = 0;
  for (const std::string& bound : bounds) directory_size += bound.size();
  directory_ = std::make_unique_for_overwrite<char[]>(directory_size);
  char* end = directory_.get();
  for (size_t i = 0; i < bounds.size(); ++i) {
    (i % 2 == 0 ? segments_[i / 2].first_key : segments_[i / 2].last_key) = {end, bounds[i].size()};
    end = std::ranges::copy(bounds[i], end).out;
  }
}

StatusOr<LookupResult> Table::Get(const LookupRequest& request, FilterUse filter_use,
                                  std::string* value) const {
  const Segment* const segment = FindSegment(request.key);
  if (segment == nullptr) return LookupResult::kNoEntry;
  TL_ASSIGN_OR_RETURN(const bool may_contain,
                      MayContain(*segment, request.key_hash, filter_use, request.mode));
  if (!may_contain) return LookupResult::kNoEntry;
  TL_ASSIGN_OR_RETURN(const PinnedIndex pinned,
                      GetIndex(*segment, request.mode, /*fills_cache=*/true));
  const size_t block_index = pinned.index.FindBlock(request.key);
  const uint32_t offset = pinned.index.GetBlockOffset(block_index);
  return SearchBlock(segment->offset + offset,
                     pinned.index.GetBlockOffset(block_index + 1) - offset, request, value);
}

StatusOr<LookupResult> Table::SearchBlock(uint64_t offset, size_t size,
                                          const LookupRequest& request, std::string* value) const {
  static thread_local RecentBlock recent;
  if (recent.table_instance_id != instance_id_ || recent.offset != offset) {
    if (size > kMaxCacheOnlyValueSize && request.mode == ReadMode::kCacheOnly) {
      return GetCacheMissError();
    }
    recent.table_instance_id = 0;
    char* const bytes = recent.stored_bytes.Reserve(size);
    TL_RETURN_IF_ERROR(ReadBytes(offset, {bytes, size}, request.mode));
    TL_ASSIGN_OR_RETURN(recent.contents, GetBlockContents(offset, {bytes, size}, request.mode,
                                                          recent.uncompressed_bytes));
    recent.table_instance_id = instance_id_;
    recent.offset = offset;
  }
  StatusOr<LookupResult> result = LookupResult::kNoEntry;
  StoredEntry entry;
  for (ByteReader reader(recent.contents); !reader.empty();) {
    ReadBlockEntry(reader, &entry);
    if (!reader.ok()) return MakeDamageError(offset);
    const int order = entry.key.compare(request.key);
    if (order < 0 || (order == 0 && entry.sequence > request.sequence)) continue;
    if (order == 0) result = ResolveLookup(request, entry, value);
    break;
  }
  if (recent.contents.size() > kMaxRetainedBufferSize) recent = {};
  return result;
}

size_t Table::FindLowerBound(std::string_view key) const {
  const KeyHead head = GetKeyHead(key);
  const auto is_before = [&](const KeyHead& other) {
    return other != head ? other < head : segments_[&other - last_key_heads_.data()].last_key < key;
  };
  return std::ranges::partition_point(last_key_heads_, is_before) - last_key_heads_.begin();
}

const Table::Segment* Table::FindSegment(std::string_view key) const {
  const size_t index = FindLowerBound(key);
  return index < segments_.size() && segments_[index].first_key <= key ? &segments_[index]
                                                                       : nullptr;
}

std::span<const Table::Segment> Table::FindSegments(KeyBounds bounds) const {
  if (bounds.empty()) return {};
  const auto rest = segments().subspan(FindLowerBound(bounds.begin));
  const auto starts_before_end = [&](const Segment& segment) {
    return segment.first_key < bounds.end;
  };
  // Most ranges are short.
  const bool ends_in_first = !rest.empty() && bounds.end <= rest.front().last_key;
  return {rest.begin(),
          std::ranges::partition_point(ends_in_first ? rest.first(1) : rest, starts_before_end)};
}

uint64_t Table::EstimateSize(KeyBounds bounds) const {
  const std::span<const Segment> found = FindSegments(bounds);
  return found.empty() ? 0 : found.back().GetEndOffset() - found.front().offset;
}

StatusOr<bool> Table::MayContain(const Segment& segment, uint64_t hash, FilterUse filter_use,
                                 ReadMode mode) const {
  IndexCache::Handle filter = IndexCache::Find(segment.filter);
  if (filter == nullptr) {
    if (filter_use == FilterUse::kOptional && !HasSpareCache(filter_use)) return true;
    TL_ASSIGN_OR_RETURN(filter, LoadFilter(segment, mode));
  }
  return MayContainHash({filter.get(), segment.filter_size - sizeof(BlockTrailer)}, hash);
}

StatusOr<Table::PinnedIndex> Table::GetIndex(const Segment& segment, ReadMode mode,
                                             bool fills_cache) const {
  IndexCache::Handle handle = IndexCache::Find(segment.index);
  if (handle == nullptr) {
    TL_ASSIGN_OR_RETURN(auto bytes, LoadIndex(segment, mode, io::CacheUse::kBuffered));
    handle = fills_cache ? cache_.Insert(segment.index, std::move(bytes), segment.index_size)
                         : IndexCache::Handle(bytes.release());
  }
  const BlockIndex index({handle.get(), segment.index_size - sizeof(BlockTrailer)});
  return PinnedIndex{std::move(handle), index};
}

Status Table::CheckStoredDirectory() const {
  const uint64_t footer_offset = file_->GetSize() - kFooterSize;
  TL_RETURN_IF_ERROR(
      LoadBlock(footer_offset, kFooterSize, ReadMode::kBlocking, io::CacheUse::kDirect).status());
  return LoadBlock(GetSize(), footer_offset - GetSize(), ReadMode::kBlocking, io::CacheUse::kDirect)
      .status();
}

StatusOr<Table::PinnedIndex> Table::ReadStoredIndex(const Segment& segment) const {
  TL_RETURN_IF_ERROR(LoadBlock(segment.GetEndOffset() - segment.filter_size, segment.filter_size,
                               ReadMode::kBlocking, io::CacheUse::kDirect)
                         .status());
  TL_ASSIGN_OR_RETURN(auto bytes, LoadIndex(segment, ReadMode::kBlocking, io::CacheUse::kDirect));
  const BlockIndex index({bytes.get(), segment.index_size - sizeof(BlockTrailer)});
  return PinnedIndex{IndexCache::Handle(bytes.release()), index};
}

Status Table::ReadBytes(uint64_t offset, std::span<char> output, ReadMode mode,
                        io::CacheUse cache_use) const {
  if (mode == ReadMode::kBlocking) return file_->Read(offset, output, cache_use);
  // The blocking read that follows reports an error.
  return NonBlockingReader::ReadBytes(*this, offset, output) ? OkStatus() : GetCacheMissError();
}

StatusOr<std::string_view> Table::GetBlockContents(uint64_t offset, std::string_view block,
                                                   ReadMode mode, ByteBuffer& buffer) const {
  const bool is_blocking = mode == ReadMode::kBlocking;
  if (is_blocking || NonBlockingReader::ChargeBudget(GetBlockContentSize(block))) {
    if (const auto contents = DecodeBlock({number_, offset}, block, buffer)) return *contents;
  }
  return is_blocking ? MakeDamageError(offset) : GetCacheMissError();
}

void Table::PreloadIndexes() const {
  for (const Segment& segment : segments_) {
    if (!HasSpareCache(FilterUse::kRequired)) return;
    GetIndex(segment, ReadMode::kBlocking, /*fills_cache=*/true).IgnoreError();
  }
}

void Table::PreloadFilters(FilterUse filter_use) const {
  for (const Segment& segment : segments_) {
    if (!HasSpareCache(filter_use)) return;
    if (!IndexCache::Find(segment.filter)) LoadFilter(segment, ReadMode::kBlocking).IgnoreError();
  }
}

bool Table::HasSpareCache(FilterUse filter_use) const {
  return cache_.GetUtilization() < (filter_use == FilterUse::kRequired ? 0.98 : 0.8);
}

StatusOr<IndexCache::Handle> Table::LoadFilter(const Segment& segment, ReadMode mode) const {
  TL_ASSIGN_OR_RETURN(auto bytes, LoadBlock(segment.GetEndOffset() - segment.filter_size,
                                            segment.filter_size, mode));
  return cache_.Insert(segment.filter, std::move(bytes), segment.filter_size);
}

StatusOr<std::unique_ptr<char[]>> Table::LoadIndex(const Segment& segment, ReadMode mode,
                                                   io::CacheUse cache_use) const {
  const uint64_t offset = segment.offset + segment.data_size;
  TL_ASSIGN_OR_RETURN(auto bytes, LoadBlock(offset, segment.index_size, mode, cache_use));
  const BlockIndex index({bytes.get(), segment.index_size - sizeof(BlockTrailer)});
  if (!index.HasValidOffsets(segment.data_size) ||
      !index.HasValidPrefix(segment.first_key, segment.last_key)) {
    return MakeDamageError(offset);
  }
  return bytes;
}

StatusOr<std::unique_ptr<char[]>> Table::LoadBlock(uint64_t offset, size_t size, ReadMode mode,
                                                   io::CacheUse cache_use) const {
  if (size < sizeof(BlockTrailer)) return MakeDamageError(offset);
  auto bytes = std::make_unique_for_overwrite<char[]>(size);
  TL_RETURN_IF_ERROR(ReadBytes(offset, {bytes.get(), size}, mode, cache_use));
  ByteBuffer unused_buffer;
  TL_RETURN_IF_ERROR(GetBlockContents(offset, {bytes.get(), size}, mode, unused_buffer).status());
  return bytes;
}

Status Table::MakeDamageError(uint64_t offset) const {
  return MakeError(errors::kCorruption, "{} is damaged in the block at offset {}", path_, offset);
}

}  // namespace twinleaf::storage
