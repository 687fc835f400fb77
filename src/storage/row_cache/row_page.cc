#include "storage/row_cache/row_page.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace twinleaf::storage::row_page {
namespace {

using Entry = Page::Entry;
using State = Page::EntryState;

constexpr State kBeginMarker{.is_marker = true, .is_gap_cached = true};
constexpr State kEndMarker{.is_marker = true};
// From this count on, one copy of the page is faster than a copy of each row.
constexpr size_t kMinWholePageRowCount = 24;

// Returns the indexes that delimit the entries from `begin` to `end`, a range that overlaps `page`.
std::pair<size_t, size_t> FindEntries(const Page& page, std::string_view begin,
                                      std::string_view end) {
  const size_t first_index = begin <= page.begin() ? 0 : page.FindLowerBound(begin);
  if (end >= page.end()) return {first_index, std::max(first_index, page.entry_count())};
  // Most partitions have no row for a lookup in a local index.
  if (first_index >= page.entry_count() || page.GetEntry(first_index).key >= end)
    return {first_index, first_index};
  return {first_index, std::max(first_index, page.FindLowerBound(end))};
}

bool IsGapCachedBefore(const Page& page, size_t index) {
  return index > 0 && page.GetState(index - 1).is_gap_cached;
}

bool HasKeyAt(const Page& page, size_t index, std::string_view key) {
  return index < page.entry_count() && page.GetEntry(index).key == key;
}

bool IsSuccessor(std::string_view key, std::string_view successor) {
  return successor.size() == key.size() + 1 && successor.back() == '\0' &&
         successor.starts_with(key);
}

size_t GetMarkerSize(std::string_view key) { return Page::GetEntrySize({key, {}}); }

// Erases the entry at `index` if it is a marker that says what the previous entry says.
bool EraseRedundantMarker(Page& page, size_t index) {
  if (index >= page.entry_count()) return false;
  const State state = page.GetState(index);
  if (!state.is_marker || state.is_gap_cached != IsGapCachedBefore(page, index)) return false;
  page.Erase(index, index + 1);
  return true;
}

// Erases the entries [first_index, end_index), and makes the gap that then covers their keys
// uncached. Returns the new index of the entry that followed them.
size_t EvictEntries(Page& page, size_t first_index, size_t end_index) {
  page.Erase(first_index, end_index);
  if (!IsGapCachedBefore(page, first_index)) return first_index;
  State state = page.GetState(first_index - 1);
  state.is_gap_cached = false;
  page.SetState(first_index - 1, state);
  return first_index - (EraseRedundantMarker(page, first_index - 1) ? 1 : 0);
}

class BatchWriter {
 public:
  BatchWriter(const Page& page, Batch* batch, size_t max_row_count) : batch_(*batch) {
    batch_.entries.resize(max_row_count);
    entries_ = batch_.entries;
    if (max_row_count == 0) return;
    if (!batch_.bytes)
      batch_.bytes = std::make_unique_for_overwrite<decltype(batch_.bytes)::element_type>();
    free_bytes_ = *batch_.bytes;
    if (max_row_count < kMinWholePageRowCount) return;
    page_bytes_ = page.begin().data();
    CopyBytes({page_bytes_, Page::kCapacity}, free_bytes_.data());
  }
  BatchWriter(const BatchWriter&) = delete;
  BatchWriter& operator=(const BatchWriter&) = delete;
  ~BatchWriter() { batch_.entries.resize(row_count_); }

  // Returns false if the batch is full.
  bool AddRow(const Entry& row) {
    const size_t size = row.key.size() + row.value.size();
    if (row_count_ == entries_.size() || size > free_bytes_.size()) return false;
    char* output = free_bytes_.data();
    if (page_bytes_ != nullptr) {
      // The bound matters only while another thread changes the page.
      output += std::min<size_t>(row.key.data() - page_bytes_, Page::kCapacity - size);
    } else {
      CopyBytes({row.key.data(), size}, output);
      free_bytes_ = free_bytes_.subspan(size);
    }
    entries_[row_count_++] = {{output, row.key.size()},
                              {output + row.key.size(), row.value.size()}};
    return true;
  }

 private:
  Batch& batch_;
  const char* page_bytes_ = nullptr;  // Set if the batch has all of them.
  std::span<Entry> entries_;
  std::span<char> free_bytes_;
  size_t row_count_ = 0;
};

Answer ReadForward(const Page& page, std::string_view begin, size_t first_index, size_t end_index,
                   BatchWriter& writer, Key* next_position) {
  const bool starts_at_entry = HasKeyAt(page, first_index, begin);
  if (!starts_at_entry && !IsGapCachedBefore(page, first_index)) return {};
  next_position->Assign(page.end());
  size_t index = first_index;
  for (; index < end_index; ++index) {
    const Entry entry = page.GetEntry(index);
    const State state = page.GetState(index);
    if (state.is_marker ? !state.is_gap_cached : !writer.AddRow(entry)) {
      next_position->Assign(entry.key);
      break;
    }
    if (!state.is_gap_cached) {
      next_position->AssignSuccessor(entry.key);
      ++index;
      break;
    }
  }
  return {next_position->view() != begin, first_index - (starts_at_entry ? 0 : 1), index};
}

Answer ReadBackward(const Page& page, size_t first_index, size_t end_index, BatchWriter& writer,
                    Key* next_position) {
  size_t index = end_index;
  for (; index >= first_index && IsGapCachedBefore(page, index); --index) {
    const bool is_row_in_range = index > first_index && !page.GetState(index - 1).is_marker;
    if (is_row_in_range && !writer.AddRow(page.GetEntry(index - 1))) break;
  }
  if (index == end_index) return {};
  next_position->Assign(page.GetEntry(index).key);
  return {true, index, end_index};
}

}  // namespace

Answer FindRow(const Page& page, std::string_view key, std::optional<std::string_view>* value) {
  const size_t end_index = page.FindUpperBound(key);
  if (end_index == 0) return {};
  const Entry entry = page.GetEntry(end_index - 1);
  const State state = page.GetState(end_index - 1);
  *value = !state.is_marker && entry.key == key ? std::optional(entry.value) : std::nullopt;
  return {value->has_value() || state.is_gap_cached, end_index - 1, end_index};
}

Answer ReadRows(const Page& page, const KeyRange& range, ScanDirection direction,
                size_t max_row_count, Batch* batch, Key* next_position) {
  const auto [first_index, end_index] = FindEntries(page, range.begin, range.end);
  const size_t row_count = std::min(end_index - first_index, max_row_count);
  for (size_t i = 0; i < row_count && row_count < kMinWholePageRowCount; ++i) {
    const size_t index = direction == ScanDirection::kForward ? first_index + i : end_index - 1 - i;
    __builtin_prefetch(page.GetEntry(index).key.data());
    __builtin_prefetch(page.GetEntry(index).value.end());
  }
  BatchWriter writer(page, batch, row_count);
  return direction == ScanDirection::kForward
             ? ReadForward(page, range.begin, first_index, end_index, writer, next_position)
             : ReadBackward(page, first_index, end_index, writer, next_position);
}

bool FillRange(Page& page, Key* position, std::string_view end, std::span<const Entry>* rows) {
  const std::string_view begin = position->view();
  const Key limit(std::min(end, page.end()));
  const size_t first_index = page.FindLowerBound(begin);
  // The filled keys end at `stop`. They have `row_count` rows, and replace the entries up to
  // `end_index`.
  std::string_view stop = begin;
  size_t row_count = 0;
  size_t end_index = first_index;
  size_t free_size = page.GetFreeSize();
  size_t required_size = GetMarkerSize(begin);
  for (size_t count = 0, index = first_index;; ++count) {
    const std::string_view key =
        count < rows->size() ? std::min((*rows)[count].key, limit.view()) : limit.view();
    for (; index < page.entry_count() && page.GetEntry(index).key < key; ++index) {
      free_size += Page::GetEntrySize(page.GetEntry(index));
    }
    if (required_size + GetMarkerSize(key) > free_size) break;
    stop = key;
    row_count = count;
    end_index = index;
    if (key == limit.view()) break;
    required_size += Page::GetEntrySize((*rows)[count]);
  }
  if (stop == begin) return false;

  const bool needs_end =
      stop != page.end() && !HasKeyAt(page, end_index, stop) && !IsGapCachedBefore(page, end_index);
  const bool ends_with_row =
      needs_end && row_count > 0 && IsSuccessor((*rows)[row_count - 1].key, stop);
  page.Erase(first_index, end_index);
  size_t index = first_index;
  if (needs_end && !ends_with_row) TL_CHECK(page.Insert(index, {stop, {}}, kEndMarker));
  if ((row_count == 0 || rows->front().key != begin) && !IsGapCachedBefore(page, index)) {
    TL_CHECK(page.Insert(index++, {begin, {}}, kBeginMarker));
  }
  for (size_t i = 0; i < row_count; ++i) {
    const State state{.is_gap_cached = i + 1 < row_count || !ends_with_row};
    TL_CHECK(page.Insert(index++, (*rows)[i], state));
  }
  EraseRedundantMarker(page, index);
  position->Assign(stop);
  *rows = rows->subspan(row_count);
  return true;
}

bool PutRow(Page& page, std::string_view key, std::string_view value) {
  const size_t index = page.FindUpperBound(key) - 1;
  const Entry entry = page.GetEntry(index);
  // A new row is used as much as its range.
  State state = page.GetState(index);
  state.is_marker = false;
  if (entry.key != key) return page.Insert(index + 1, {key, value}, state);
  if (entry.value.size() == value.size()) {
    page.OverwriteValue(index, value);
    page.SetState(index, state);
    return true;
  }
  if (value.size() > entry.value.size() + page.GetFreeSize()) return false;
  page.Erase(index, index + 1);
  return page.Insert(index, {key, value}, state);
}

void DeleteRows(Page& page, std::string_view begin, std::string_view end) {
  const auto [first_index, end_index] = FindEntries(page, begin, end);
  for (size_t index = end_index; index-- > first_index;) {
    State state = page.GetState(index);
    state.is_marker = true;
    page.OverwriteValue(index, {});
    page.SetState(index, state);
    EraseRedundantMarker(page, index);
  }
}

void ForgetRange(Page& page, std::string_view begin, std::string_view end) {
  const auto [first_index, end_index] = FindEntries(page, begin, end);
  page.Erase(first_index, end_index);
  if (IsGapCachedBefore(page, first_index) && !page.Insert(first_index, {begin, {}}, kEndMarker)) {
    EvictEntries(page, first_index, first_index);
  }
}

void AgeEntries(Page& page) {
  for (size_t index = 0; index < page.entry_count();) {
    State state = page.GetState(index);
    if (state.is_marker && !state.is_gap_cached) {
      if (!EraseRedundantMarker(page, index)) ++index;
    } else if (state.use_count > 0) {
      --state.use_count;
      page.SetState(index++, state);
    } else {
      index = EvictEntries(page, index, index + 1);
    }
  }
}

bool MergePages(Page& left, const Page& right, size_t max_size) {
  const size_t size = Page::GetFenceSize(left.begin(), right.end()) + left.entry_size_sum() +
                      GetMarkerSize(left.end()) + right.entry_size_sum();
  if (size > max_size) return false;
  const Page old_left = left;
  left.Reset(old_left.begin(), right.end(), 0);
  TL_CHECK(left.Append(old_left, 0, old_left.entry_count()));
  if (IsGapCachedBefore(left, left.entry_count()) && !HasKeyAt(right, 0, old_left.end())) {
    TL_CHECK(left.Insert(left.entry_count(), {old_left.end(), {}}, kEndMarker));
  }
  const size_t right_index = left.entry_count();
  TL_CHECK(left.Append(right, 0, right.entry_count()));
  EraseRedundantMarker(left, right_index);
  return true;
}

bool HasRows(const Page& page) {
  for (size_t index = 0; index < page.entry_count(); ++index) {
    if (!page.GetState(index).is_marker) return true;
  }
  return false;
}

}  // namespace twinleaf::storage::row_page
