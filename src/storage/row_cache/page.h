#ifndef TWINLEAF_STORAGE_ROW_CACHE_PAGE_H_
#define TWINLEAF_STORAGE_ROW_CACHE_PAGE_H_

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/cursor.h"

namespace twinleaf::storage {

// A node of a PageTree: sorted entries whose keys lie between two fence keys, `begin` (inclusive)
// and `end` (exclusive). It exists only in memory.
//
// A const method may run while another thread changes the page. Its result is then meaningless, but
// it reads, and its views cover, at most kMaxReadExtent bytes from the start of the page.
class Page {
 public:
  using Entry = Cursor::Entry;

  // See row_page.h.
  struct EntryState {
    bool is_marker = false;
    bool is_gap_cached = false;
    uint8_t use_count = 0;
  };

  static constexpr uint8_t kMaxUseCount = 3;
  static constexpr size_t kCapacity = 4064;
  static constexpr size_t kMaxReadExtent = 3 * 4096;
  // Any two entries fit between any two fence keys.
  static constexpr size_t kMaxKeySize = 255;
  static constexpr size_t kMaxValueSize = 1500;

  // The bytes of kCapacity that fence keys and an entry take.
  static size_t GetFenceSize(std::string_view begin, std::string_view end) {
    return GetSlotOffset(begin.size(), end.size());
  }
  static size_t GetEntrySize(const Entry& entry) {
    return sizeof(Slot) + entry.key.size() + entry.value.size();
  }

  // Removes all entries. The fence keys must not point into this page.
  void Reset(std::string_view begin, std::string_view end, uint8_t level);

  // Returns the index of the first entry at or after `key`, which lies in [begin(), end()].
  size_t FindLowerBound(std::string_view key) const { return Search<false>(key); }
  // The same for the first entry after `key`.
  size_t FindUpperBound(std::string_view key) const { return Search<true>(key); }

  Entry GetEntry(size_t index) const {
    const Slot slot = LoadSlot(index);
    const char* key = data_.data() + slot.offset;
    return {{key, slot.key_size}, {key + slot.key_size, slot.value_size}};
  }

  EntryState GetState(size_t index) const {
    const Slot slot = LoadSlot(index);
    return {slot.is_marker != 0, slot.is_gap_cached != 0, static_cast<uint8_t>(slot.use_count)};
  }
  void SetState(size_t index, EntryState state);

  // Returns false if `entry` does not fit. It must not point into this page.
  bool Insert(size_t index, const Entry& entry, EntryState state);
  // Appends the entries [first_index, end_index) of another page. Returns false if they do not fit.
  bool Append(const Page& source, size_t first_index, size_t end_index);
  void Erase(size_t first_index, size_t end_index);
  // `value` is not longer than the entry's present value.
  void OverwriteValue(size_t index, std::string_view value);

  // Returns the index at which to split the page, which has two entries or more, for an insertion
  // at `insert_index`. Ascending insertions leave full pages behind.
  size_t ChooseSplitIndex(size_t insert_index) const;

  std::string_view begin() const { return {data_.data(), begin_size_}; }
  std::string_view end() const { return {data_.data() + begin_size_, end_size_}; }
  uint8_t level() const { return level_; }  // Zero for a page of rows.
  size_t entry_count() const { return entry_count_; }
  size_t entry_size_sum() const { return entry_size_sum_; }
  size_t GetFreeSize() const { return kCapacity - GetSlotOffset() - entry_size_sum_; }

 private:
  using Word [[gnu::may_alias]] = uint64_t;

  struct Slot {
    // The key bits after the common prefix of the fence keys, which decide most comparisons.
    uint32_t head : 29;
    uint32_t is_gap_cached : 1;
    uint32_t use_count : 2;
    uint32_t offset : 12;
    uint32_t key_size : 8;
    uint32_t value_size : 11;
    uint32_t is_marker : 1;
  };

  static size_t GetSlotOffset(size_t begin_size, size_t end_size) {
    return (begin_size + end_size + sizeof(Slot) - 1) & ~(sizeof(Slot) - 1);
  }
  size_t GetSlotOffset() const { return GetSlotOffset(begin_size_, end_size_); }
  char* GetSlotAddress(size_t index) {
    return data_.data() + GetSlotOffset() + index * sizeof(Slot);
  }

  // One atomic load, so that a concurrent reader uses one value of each field.
  Slot LoadSlot(size_t index) const {
    const auto* slots = reinterpret_cast<const Word*>(data_.data() + GetSlotOffset());
    return std::bit_cast<Slot>(__atomic_load_n(slots + index, __ATOMIC_RELAXED));
  }

  uint32_t GetHead(std::string_view key) const;
  template <bool kSkipsEqualKey>
  size_t Search(std::string_view key) const;

  uint8_t level_;
  uint8_t begin_size_;
  uint8_t end_size_;
  uint8_t prefix_size_;
  uint16_t entry_count_;
  uint16_t entry_size_sum_;
  uint16_t heap_offset_;
  uint16_t next_ascending_index_;  // One more than the index of the last insertion.
  // The fence keys, the slots, free space, and from `heap_offset_` the keys and values.
  alignas(uint64_t) std::array<char, kCapacity> data_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROW_CACHE_PAGE_H_
