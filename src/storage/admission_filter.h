#ifndef TWINLEAF_STORAGE_ADMISSION_FILTER_H_
#define TWINLEAF_STORAGE_ADMISSION_FILTER_H_

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "storage/lsm/bloom_filter.h"
#include "storage/memory_region.h"

namespace twinleaf::storage {

// Keeps keys that are read once out of a full cache. It remembers a fingerprint of each missed key
// until another key takes its slot. Thread-safe. See journal/uncached-reads.md.
class AdmissionFilter {
 public:
  explicit AdmissionFilter(size_t memory_size)
      : slot_count_(std::max(memory_size / sizeof(uint16_t), kMinSlotCount)),
        memory_(slot_count_ * sizeof(uint16_t), /*workers=*/nullptr) {}

  // Records a miss of `key`. Returns true if it was missed recently too, or if its slot was unused.
  // So a cache that scans or writes have filled takes most keys at first.
  bool AdmitKey(std::string_view key) {
    const uint64_t hash = HashFilterKey(key);
    const auto fingerprint = static_cast<uint16_t>(hash | 1);
    uint16_t& slot = reinterpret_cast<uint16_t*>(memory_.data())[(hash >> 16) % slot_count_];
    const uint16_t previous =
        std::atomic_ref(slot).exchange(fingerprint, std::memory_order_relaxed);
    return previous == fingerprint || previous == 0;
  }

 private:
  static constexpr size_t kMinSlotCount = 4096;  // For the smallest PageTree.

  const size_t slot_count_;
  MemoryRegion memory_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ADMISSION_FILTER_H_
