#ifndef TWINLEAF_STORAGE_ROW_CACHE_ROW_PAGE_H_
#define TWINLEAF_STORAGE_ROW_CACHE_ROW_PAGE_H_

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/key_range.h"
#include "storage/row_cache/page.h"

// The operations on a Page of rows, which caches some of the keys between its fence keys.
//
// An entry is a row or a marker. The keys between it and the next entry, or the end of the page,
// are its gap. A cached gap is known to have no rows, and the key of a marker counts as part of its
// gap. The keys before the first entry are not cached. So a single row takes one entry, and a range
// its rows and at most two markers.
namespace twinleaf::storage::row_page {

// Calls the C library. For a size with a known bound, GCC would emit the much slower `rep movsq`.
inline void CopyBytes(std::string_view bytes, char* output) {
  size_t size = bytes.size();
  asm("" : "+r"(size));
  if (size != 0) std::memcpy(output, bytes.data(), size);
}

// A copy of a key or a value that needs no allocation.
template <size_t kCapacity>
class FixedString {
 public:
  FixedString() = default;
  explicit FixedString(std::string_view text) { Assign(text); }

  void Assign(std::string_view text) {
    size_ = std::min(text.size(), kCapacity);
    CopyBytes({text.data(), size_}, bytes_.data());
  }
  // Assigns the lowest key above `text`.
  void AssignSuccessor(std::string_view text) {
    Assign(text.substr(0, kCapacity - 1));
    bytes_[size_++] = '\0';
  }
  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  size_t size_ = 0;
  std::array<char, kCapacity> bytes_;
};

using Key = FixedString<Page::kMaxKeySize>;

// Rows that were copied from a page.
struct Batch {
  absl::InlinedVector<Page::Entry, 4> entries;
  std::unique_ptr<std::array<char, Page::kCapacity>> bytes;
};

// What a read has found. The entries [first_index, end_index) have answered it.
struct Answer {
  bool is_cached = false;
  size_t first_index = 0;
  size_t end_index = 0;
};

// The next two tolerate a page that changes, as the const methods of Page do.

// Sets `*value` to a view of the row at `key`, or to nothing.
Answer FindRow(const Page& page, std::string_view key, std::optional<std::string_view>* value);
// Copies up to `max_row_count` rows from the start of `range` in `direction`, until the first key
// that is not cached. Sets `*next_position` to the bound of `range` for the next read.
Answer ReadRows(const Page& page, const KeyRange& range, ScanDirection direction,
                size_t max_row_count, Batch* batch, Key* next_position);

// Caches the keys from `*position` towards `end`, as far as the page reaches and has room. `*rows`
// are all of their rows. Advances both, and returns false if there is no room for any key.
bool FillRange(Page& page, Key* position, std::string_view end, std::span<const Page::Entry>* rows);

// `key` is cached. Returns false, and leaves the page unchanged, if the row does not fit.
bool PutRow(Page& page, std::string_view key, std::string_view value);
void DeleteRows(Page& page, std::string_view begin, std::string_view end);
// Makes at least the keys from `begin` to `end` uncached.
void ForgetRange(Page& page, std::string_view begin, std::string_view end);

// Evicts the entries whose use count is zero, and decrements that of the others.
void AgeEntries(Page& page);

// Makes `left` hold the entries of `right` too, and end where that ends. Returns false, and changes
// nothing, if they need more than `max_size` bytes.
bool MergePages(Page& left, const Page& right, size_t max_size);

bool HasRows(const Page& page);

}  // namespace twinleaf::storage::row_page

#endif  // TWINLEAF_STORAGE_ROW_CACHE_ROW_PAGE_H_
