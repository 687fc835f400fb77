#include "storage/row_cache/page_reader.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <utility>

#include "base/bytes.h"
#include "storage/checkpointing_row_store.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kFirstBatchRowCount = 4;
constexpr size_t kMaxBatchRowCount = 2048;
constexpr size_t kMaxSourceBatchSize = 64 << 10;
// What a scan reads, even beyond its range, while the tree has much room.
constexpr size_t kReadAheadSize = Page::kCapacity * 3 / 4;
// While the tree is full, it takes the rows of one short read in this many. Rows that are read
// often still enter soon, and the many that are read once cost less and evict less.
constexpr uint32_t kFullTreeAdmissionPeriod = 2;
constexpr size_t kMaxShortScanSize = Page::kCapacity;
// After rows that the tree has neither had nor taken, a scan ignores the tree for this many times
// their size. That saves their copies, and the seek that follows each cached row.
constexpr size_t kBypassGrowthFactor = 4;
constexpr size_t kMaxBypassSize = 1 << 20;

template <typename Entries>
void DecodeEntries(std::string_view rows, Entries* entries) {
  entries->clear();
  for (ByteReader reader(rows); !reader.empty();) {
    entries->push_back({reader.ReadString(), reader.ReadString()});
  }
}

}  // namespace

std::vector<Cursor::Entry> PageFill::DecodeRows() const {
  std::vector<Cursor::Entry> entries;
  DecodeEntries(rows, &entries);
  if (direction == ScanDirection::kBackward) std::ranges::reverse(entries);
  return entries;
}

class PageReader::PageCursor final : public BatchCursor {
 public:
  PageCursor(PageReader* reader, PartitionId partition, const KeyRange& range,
             ScanDirection direction, ReadMode mode)
      : reader_(*reader),
        partition_(partition),
        direction_(direction),
        mode_(mode),
        range_{EncodeStoreKey(partition, std::max<std::string_view>(
                                             range.begin, CheckpointingRowStore::kFirstRowKey)),
               EncodeStoreRangeEnd(partition, range.end)} {}

  std::span<const Entry> NextBatch() override {
    while (range_.begin < range_.end) {
      if (bypass_size_ > 0) return ReadWithoutCopying();
      const PageTree::Lookup lookup = reader_.pages_->ReadBatch(
          &range_, direction_, reader_.GetVersion(), page_row_limit_, &batch_);
      if (lookup == PageTree::Lookup::kHit) {
        source_.reset();
        has_missed_ = false;
        unfilled_size_ /= 2;
        if (!batch_.entries.empty()) {
          page_row_limit_ = std::min(4 * page_row_limit_, kMaxBatchRowCount);
        }
      } else if (!ReadSource(/*may_fill=*/lookup == PageTree::Lookup::kNotCached)) {
        range_.end.clear();
        batch_.entries.clear();
      }
      for (Entry& entry : batch_.entries) entry.key.remove_prefix(kPartitionPrefixSize);
      if (!batch_.entries.empty()) return batch_.entries;
    }
    return {};
  }

 private:
  bool is_forward() const { return direction_ == ScanDirection::kForward; }

  // Reads the next batch from the engine. Returns false after an error.
  bool ReadSource(bool may_fill) {
    if (source_ == nullptr) {
      const StatusOr<const RowSource*> engine = reader_.GetSource();
      if (!engine.ok()) {
        status_ = engine.status();
        return false;
      }
      const bool is_first_miss = !std::exchange(has_missed_, true);
      if (may_fill && is_first_miss && !reader_.pages_->IsHalfFull() && ReadAhead(**engine))
        return true;
      source_ = (*engine)->Scan(range_, direction_, mode_);
      has_source_batches_ = (*engine)->HasBatchCursors() && mode_ == ReadMode::kBlocking;
    }
    const bool is_cacheable = ReadRows(*source_, range_, source_row_limit_, kMaxSourceBatchSize);
    // An error matters only if the caller reads as far as it.
    if (fill_.range.begin >= fill_.range.end) {
      status_ = source_->status();
      return false;
    }
    source_row_limit_ = std::min(2 * source_row_limit_, kMaxBatchRowCount);
    source_size_ += fill_.rows.size();
    if (may_fill && is_cacheable && AdmitFill()) {
      reader_.OfferFill(fill_);
      unfilled_size_ = 0;
    } else if (unfilled_size_ += fill_.rows.size();
               has_source_batches_ && unfilled_size_ > kMaxShortScanSize) {
      bypass_size_ = std::min(kBypassGrowthFactor * unfilled_size_, kMaxBypassSize);
      unfilled_size_ += bypass_size_;
      source_row_limit_ = kFirstBatchRowCount;
    }
    TakeRows();
    return true;
  }

  // Returns the next batch of `source_` as it is.
  std::span<const Entry> ReadWithoutCopying() {
    const std::span<const Entry> rows = source_->NextBatch();
    if (rows.empty()) {
      status_ = source_->status();
      range_.end.clear();
      return {};
    }
    batch_.entries.resize(rows.size());
    size_t size = 0;
    std::ranges::transform(rows, batch_.entries.begin(), [&](const Entry& row) {
      size += row.key.size() + row.value.size();
      return Entry{{row.key.begin() + kPartitionPrefixSize, row.key.end()}, row.value};
    });
    bypass_size_ -= std::min(size, bypass_size_);
    if (bypass_size_ == 0 && is_forward()) range_.begin.assign(rows.back().key).push_back('\0');
    if (bypass_size_ == 0 && !is_forward()) range_.end = rows.back().key;
    return batch_.entries;
  }

  bool AdmitFill() {
    if (source_size_ > kMaxShortScanSize) return reader_.AdmitLongScan(fill_.rows.size());
    if (!is_admitted_) is_admitted_ = reader_.AdmitShortRead();
    return *is_admitted_;
  }

  // Reads one page of rows from the start of `range_`. Returns false if it gets none.
  bool ReadAhead(const RowSource& engine) {
    KeyRange range = range_;
    if (is_forward()) {
      range.end = EncodeStoreRangeEnd(partition_, "");
    } else {
      range.begin = EncodeStoreKey(partition_, CheckpointingRowStore::kFirstRowKey);
    }
    const std::unique_ptr<Cursor> cursor =
        engine.Scan(range, direction_, mode_, /*is_speculative=*/true);
    const bool is_cacheable = ReadRows(*cursor, range, kMaxBatchRowCount, kReadAheadSize);
    if (fill_.range.begin >= fill_.range.end) return false;
    if (is_cacheable) reader_.OfferFill(fill_);
    TakeRows();
    source_row_limit_ = std::max(batch_.entries.size(), kFirstBatchRowCount);
    return true;
  }

  // Sets `fill_` to the next rows of `cursor`, which has `range` left, and the part of `range` that
  // they cover. That part is empty only after an error. Returns whether pages can hold them.
  bool ReadRows(Cursor& cursor, const KeyRange& range, size_t max_row_count, size_t max_size) {
    fill_.partition = partition_;
    fill_.direction = direction_;
    fill_.range = range;
    fill_.rows.clear();
    std::string& bound = is_forward() ? fill_.range.end : fill_.range.begin;
    bool is_cacheable = true;
    size_t last_row_offset = 0;
    bool has_row = true;
    for (size_t i = 0; i < max_row_count && fill_.rows.size() < max_size; ++i) {
      has_row = cursor.status().ok() && cursor.Next();
      if (!has_row) break;
      is_cacheable = is_cacheable && PageTree::IsCacheable({cursor.key(), cursor.value()});
      last_row_offset = fill_.rows.size();
      ByteWriter(&fill_.rows).WriteString(cursor.key());
      ByteWriter(&fill_.rows).WriteString(cursor.value());
    }
    if (has_row || !cursor.status().ok()) {
      if (fill_.rows.empty()) {
        fill_.range.end.clear();
        return false;
      }
      bound = ByteReader(std::string_view(fill_.rows).substr(last_row_offset)).ReadString();
      if (is_forward()) bound.push_back('\0');
    }
    return is_cacheable &&
           std::max(fill_.range.begin.size(), fill_.range.end.size()) <= Page::kMaxKeySize;
  }

  // Makes the rows of `fill_` within `range_` the batch, and moves past them.
  void TakeRows() {
    DecodeEntries(fill_.rows, &batch_.entries);
    while (!batch_.entries.empty() && !range_.Contains(batch_.entries.back().key)) {
      batch_.entries.pop_back();
    }
    if (is_forward()) {
      range_.begin = fill_.range.end;
    } else {
      range_.end = fill_.range.begin;
    }
  }

  PageReader& reader_;
  const PartitionId partition_;
  const ScanDirection direction_;
  const ReadMode mode_;
  KeyRange range_;  // The store keys that are left. It is empty if `end` is.
  PageTree::Batch batch_;
  size_t page_row_limit_ = kFirstBatchRowCount;
  // Positioned at the start of `range_`, or null.
  std::unique_ptr<Cursor> source_;
  size_t source_row_limit_ = kFirstBatchRowCount;
  PageFill fill_;
  bool has_missed_ = false;          // Since the last cached page.
  size_t source_size_ = 0;           // Of all rows from the engine.
  std::optional<bool> is_admitted_;  // As a short read.
  bool has_source_batches_ = false;
  size_t unfilled_size_ = 0;  // Of the recent rows from the engine that the tree has not taken.
  size_t bypass_size_ = 0;    // The bytes that are left to read without asking the tree.
};

std::unique_ptr<Cursor> PageReader::Scan(PartitionId partition, const KeyRange& range,
                                         ScanDirection direction, ReadMode mode) {
  return std::make_unique<PageCursor>(this, partition, range, direction, mode);
}

StatusOr<bool> PageReader::Get(PartitionId partition, std::string_view key, ReadMode mode,
                               std::string* value) {
  absl::FixedArray<char> buffer(kPartitionPrefixSize + key.size());
  const uint32_t prefix = __builtin_bswap32(partition);
  std::memcpy(buffer.data(), &prefix, kPartitionPrefixSize);
  std::ranges::copy(key, buffer.data() + kPartitionPrefixSize);
  const std::string_view encoded_key(buffer.data(), buffer.size());
  bool exists = false;
  const PageTree::Lookup lookup = pages_->Get(encoded_key, GetVersion(), &exists, value);
  if (lookup == PageTree::Lookup::kHit) return exists;
  TL_ASSIGN_OR_RETURN(const RowSource* const source, GetSource());
  TL_ASSIGN_OR_RETURN(exists, source->Get(encoded_key, mode, value));
  if (exists && lookup == PageTree::Lookup::kNotCached &&
      PageTree::IsCacheable({encoded_key, *value}) && AdmitShortRead()) {
    OfferRow(partition, {encoded_key, *value});
  }
  return exists;
}

void PageReader::OfferRow(PartitionId partition, const Cursor::Entry& row) {
  PageFill fill{partition, {std::string(row.key), std::string(row.key) + '\0'}};
  ByteWriter(&fill.rows).WriteString(row.key);
  ByteWriter(&fill.rows).WriteString(row.value);
  OfferFill(fill);
}

bool PageReader::AdmitShortRead() const {
  static thread_local std::minstd_rand random;
  return !pages_->IsFull() || random() % kFullTreeAdmissionPeriod == 0;
}

}  // namespace twinleaf::storage
