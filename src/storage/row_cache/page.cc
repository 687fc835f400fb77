#include "storage/row_cache/page.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace twinleaf::storage {

void Page::Reset(std::string_view begin, std::string_view end, uint8_t level) {
  TL_CHECK(begin.size() <= kMaxKeySize && end.size() <= kMaxKeySize);
  level_ = level;
  begin_size_ = begin.size();
  end_size_ = end.size();
  prefix_size_ = std::ranges::mismatch(begin, end).in1 - begin.begin();
  entry_count_ = entry_size_sum_ = next_ascending_index_ = 0;
  heap_offset_ = kCapacity;
  std::ranges::copy(end, std::ranges::copy(begin, data_.data()).out);
}

uint32_t Page::GetHead(std::string_view key) const {
  constexpr int kUnusedBitCount = 3;
  const size_t prefix_size = prefix_size_;
  uint32_t head = 0;
  if (key.size() >= prefix_size + sizeof(head)) {
    std::memcpy(&head, key.data() + prefix_size, sizeof(head));
    return __builtin_bswap32(head) >> kUnusedBitCount;
  }
  for (size_t i = prefix_size; i < prefix_size + sizeof(head); ++i) {
    head = head << 8 | (i < key.size() ? static_cast<uint8_t>(key[i]) : 0);
  }
  return head >> kUnusedBitCount;
}

template <bool kSkipsEqualKey>
size_t Page::Search(std::string_view key) const {
  const uint32_t head = GetHead(key);
  size_t first = 0;
  for (size_t count = entry_count_; count > 0;) {
    const size_t half = count / 2;
    const Slot slot = LoadSlot(first + half);
    bool is_skipped = slot.head < head;
    if (slot.head == head) {
      const int order = std::string_view(data_.data() + slot.offset, slot.key_size).compare(key);
      if (order == 0) return first + half + (kSkipsEqualKey ? 1 : 0);
      is_skipped = order < 0;
    }
    first += is_skipped ? half + 1 : 0;
    count = is_skipped ? count - half - 1 : half;
  }
  return first;
}

template size_t Page::Search<false>(std::string_view key) const;
template size_t Page::Search<true>(std::string_view key) const;

void Page::SetState(size_t index, EntryState state) {
  Slot slot = LoadSlot(index);
  slot.is_marker = state.is_marker;
  slot.is_gap_cached = state.is_gap_cached;
  slot.use_count = state.use_count;
  __atomic_store_n(reinterpret_cast<Word*>(GetSlotAddress(index)), std::bit_cast<uint64_t>(slot),
                   __ATOMIC_RELAXED);
}

bool Page::Insert(size_t index, const Entry& entry, EntryState state) {
  const size_t size = GetEntrySize(entry);
  if (size > GetFreeSize()) return false;
  if (GetSlotOffset() + entry_count_ * sizeof(Slot) + size > heap_offset_) {
    const Page fragmented = *this;
    Reset(fragmented.begin(), fragmented.end(), level_);
    Append(fragmented, 0, fragmented.entry_count());
  }
  heap_offset_ -= size - sizeof(Slot);
  std::ranges::copy(entry.value, std::ranges::copy(entry.key, data_.data() + heap_offset_).out);
  const Slot slot{GetHead(entry.key),
                  state.is_gap_cached,
                  state.use_count,
                  heap_offset_,
                  static_cast<uint32_t>(entry.key.size()),
                  static_cast<uint32_t>(entry.value.size()),
                  state.is_marker};
  char* slot_address = GetSlotAddress(index);
  std::memmove(slot_address + sizeof(Slot), slot_address, (entry_count_ - index) * sizeof(Slot));
  std::memcpy(slot_address, &slot, sizeof(Slot));
  ++entry_count_;
  entry_size_sum_ += size;
  next_ascending_index_ = index + 1;
  return true;
}

bool Page::Append(const Page& source, size_t first_index, size_t end_index) {
  for (size_t i = first_index; i < end_index; ++i) {
    if (!Insert(entry_count_, source.GetEntry(i), source.GetState(i))) return false;
  }
  return true;
}

void Page::Erase(size_t first_index, size_t end_index) {
  for (size_t i = first_index; i < end_index; ++i) entry_size_sum_ -= GetEntrySize(GetEntry(i));
  std::memmove(GetSlotAddress(first_index), GetSlotAddress(end_index),
               (entry_count_ - end_index) * sizeof(Slot));
  entry_count_ -= end_index - first_index;
}

void Page::OverwriteValue(size_t index, std::string_view value) {
  Slot slot = LoadSlot(index);
  std::ranges::copy(value, data_.data() + slot.offset + slot.key_size);
  entry_size_sum_ -= slot.value_size - value.size();
  slot.value_size = value.size();
  std::memcpy(GetSlotAddress(index), &slot, sizeof(Slot));
}

size_t Page::ChooseSplitIndex(size_t insert_index) const {
  size_t index = 0;
  for (size_t size = 0; 2 * size < entry_size_sum_; ++index) size += GetEntrySize(GetEntry(index));
  const bool is_ascending = insert_index == next_ascending_index_ || insert_index == entry_count_;
  if (is_ascending) index = std::max(index, insert_index);
  return std::clamp<size_t>(index, 1, entry_count_ - 1);
}

}  // namespace twinleaf::storage
