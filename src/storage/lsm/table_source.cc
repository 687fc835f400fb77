#include "storage/lsm/table_source.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "io/fiber_buffers.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kMaxReadAheadSize = 128 << 10;
constexpr size_t kTypicalBlockEntryCount = 128;

// Removes the element that comes first in the direction of the scan, and returns it.
template <typename T>
const T& TakeNext(std::span<const T>& elements, bool is_forward) {
  const T& element = is_forward ? elements.front() : elements.back();
  elements = elements.subspan(is_forward ? 1 : 0, elements.size() - 1);
  return element;
}

class TableSource final : public EntrySource {
 public:
  TableSource(std::span<const TableSlice> slices, const ScanRequest& request, FilterUse filter_use)
      : request_(request), filter_use_(filter_use), slices_(slices), bounds_(request.bounds) {}

  StatusOr<Batch> ReadBatch() override {
    for (;;) {
      if (first_block_ < end_block_) {
        TL_ASSIGN_OR_RETURN(const Batch batch, ReadBlock());
        if (!batch.empty()) return batch;
      } else if (!segments_.empty()) {
        segment_ = &TakeNext(segments_, request_.is_forward());
        TL_RETURN_IF_ERROR(EnterSegment());
      } else if (!slices_.empty()) {
        const TableSlice& slice = TakeNext(slices_, request_.is_forward());
        table_ = slice.table.get();
        if (bypasses_caches()) TL_RETURN_IF_ERROR(table_->CheckStoredDirectory());
        bounds_ = request_.bounds.Intersect(slice.range);
        segments_ = table_->FindSegments(bounds_);
      } else {
        return Batch();
      }
    }
  }

 private:
  bool bypasses_caches() const {
    return request_.cache_use == io::CacheUse::kDirect && request_.mode == ReadMode::kBlocking;
  }

  Status EnterSegment() {
    if (request_.prefix_hash) {
      TL_ASSIGN_OR_RETURN(
          const bool may_contain,
          table_->MayContain(*segment_, *request_.prefix_hash, filter_use_, request_.mode));
      if (!may_contain) return OkStatus();
    }
    TL_ASSIGN_OR_RETURN(pinned_, bypasses_caches() ? table_->ReadStoredIndex(*segment_)
                                                   : table_->GetIndex(*segment_, request_.mode,
                                                                      request_.fills_index_cache));
    const BlockIndex& index = pinned_->index;
    first_block_ = bounds_.begin <= segment_->first_key ? 0 : index.FindBlock(bounds_.begin);
    end_block_ = bounds_.end > segment_->last_key ? index.block_count()
                                                  : index.FindBlockBefore(bounds_.end) + 1;
    buffered_block_count_ = 0;
    return OkStatus();
  }

  // Reads the next block, and more of them the longer the scan has been.
  Status FillBuffer() {
    const BlockIndex& index = pinned_->index;
    const auto get_offsets = [&](size_t block_count) {
      const size_t first = request_.is_forward() ? first_block_ : end_block_ - block_count;
      return std::pair(index.GetBlockOffset(first), index.GetBlockOffset(first + block_count));
    };
    size_t count = 1;
    for (; count < end_block_ - first_block_; ++count) {
      const auto [begin, end] = get_offsets(count + 1);
      if (end - begin > read_ahead_size_) break;
    }
    // A short range that crosses a block boundary takes one read.
    if (request_.prefix_hash && end_block_ - first_block_ == 2 &&
        get_offsets(2).second - get_offsets(2).first <= kMaxReadAheadSize) {
      count = 2;
    }
    const auto [begin, end] = get_offsets(count);
    buffer_ = {stored_bytes_.Reserve(end - begin), end - begin};
    TL_RETURN_IF_ERROR(
        table_->ReadBytes(segment_->offset + begin, buffer_, request_.mode, request_.cache_use));
    buffer_offset_ = begin;
    buffered_block_count_ = count;
    read_ahead_size_ = std::min(read_ahead_size_ + 2 * buffer_.size(), kMaxReadAheadSize);
    return OkStatus();
  }

  StatusOr<Batch> ReadBlock() {
    if (buffered_block_count_ == 0) TL_RETURN_IF_ERROR(FillBuffer());
    --buffered_block_count_;
    const size_t block_index = request_.is_forward() ? first_block_++ : --end_block_;
    const uint32_t offset = pinned_->index.GetBlockOffset(block_index);
    const std::string_view block(buffer_.data() + (offset - buffer_offset_),
                                 pinned_->index.GetBlockOffset(block_index + 1) - offset);
    TL_ASSIGN_OR_RETURN(const std::string_view contents,
                        table_->GetBlockContents(segment_->offset + offset, block, request_.mode,
                                                 uncompressed_bytes_));
    buffer_size_.GrowTo(stored_bytes_.capacity() + uncompressed_bytes_.capacity());
    entries_.clear();
    entries_.reserve(kTypicalBlockEntryCount);
    ByteReader reader(contents);
    while (!reader.empty()) ReadBlockEntry(reader, &entries_.emplace_back());
    if (!reader.ok() || entries_.empty()) {
      return MakeError(errors::kCorruption, "table {} has a malformed block", table_->number());
    }
    if (entries_.front().sequence != 0) KeepVisibleVersions();
    return SelectEntries();
  }

  // For the spilled table of a WriteLayer.
  void KeepVisibleVersions() {
    std::erase_if(entries_,
                  [&](const StoredEntry& entry) { return entry.sequence > request_.sequence; });
    entries_.erase(std::ranges::unique(entries_, {}, &StoredEntry::key).begin(), entries_.end());
  }

  // Returns those within the bounds, in the order of the scan.
  Batch SelectEntries() {
    if (entries_.empty()) return {};
    const auto find = [&](std::string_view key) {
      return std::ranges::lower_bound(entries_, key, {}, &StoredEntry::key);
    };
    const auto first =
        entries_.front().key >= bounds_.begin ? entries_.begin() : find(bounds_.begin);
    const auto end = entries_.back().key < bounds_.end ? entries_.end() : find(bounds_.end);
    if (first >= end) return {};
    if (!request_.is_forward()) std::reverse(first, end);
    return {first, end};
  }

  const ScanRequest request_;
  const FilterUse filter_use_;
  std::span<const TableSlice> slices_;  // Those that have not been entered.

  const Table* table_ = nullptr;
  KeyBounds bounds_;  // Within the present slice.
  std::span<const Table::Segment> segments_;

  const Table::Segment* segment_ = nullptr;
  std::optional<Table::PinnedIndex> pinned_;
  size_t first_block_ = 0;  // The blocks of the segment that are left.
  size_t end_block_ = 0;

  size_t read_ahead_size_ = 0;
  ByteBuffer stored_bytes_;
  std::span<char> buffer_;
  uint32_t buffer_offset_ = 0;  // Within the segment.
  size_t buffered_block_count_ = 0;

  ByteBuffer uncompressed_bytes_;
  io::FiberBufferSize buffer_size_;
  std::vector<StoredEntry> entries_;
};

}  // namespace

std::unique_ptr<EntrySource> CreateTableSource(const TableRun& run, const ScanRequest& request,
                                               FilterUse filter_use) {
  const std::span<const TableSlice> slices = run.FindSlices(request.bounds);
  if (slices.empty()) return nullptr;
  return std::make_unique<TableSource>(slices, request, filter_use);
}

}  // namespace twinleaf::storage
