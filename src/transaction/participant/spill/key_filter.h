#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_KEY_FILTER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_KEY_FILTER_H_

#include <xxhash.h>

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/node_memory.h"

namespace twinleaf::transaction {

// A Bloom filter whose bits for one key are in one word. It counts against the memory budget.
class KeyFilter {
 public:
  static size_t GetMemorySize(uint64_t key_count) {
    return (key_count / kKeysPerWord + 1) * sizeof(uint64_t);
  }

  explicit KeyFilter(uint64_t key_count) : words_(GetMemorySize(key_count) / sizeof(uint64_t)) {
    memory_.ForceResize(GetMemorySize(key_count));
  }

  void AddKey(std::string_view key) {
    const auto [index, mask] = LocateKey(key);
    words_[index] |= mask;
  }

  bool MayContain(std::string_view key) const {
    const auto [index, mask] = LocateKey(key);
    return (words_[index] & mask) == mask;
  }

 private:
  static constexpr uint64_t kKeysPerWord = 6;
  static constexpr int kBitsPerKey = 4;

  std::pair<size_t, uint64_t> LocateKey(std::string_view key) const {
    uint64_t hash = XXH3_64bits(key.data(), key.size());
    uint64_t mask = 0;
    for (int i = 0; i < kBitsPerKey; ++i, hash /= 64) mask |= uint64_t{1} << (hash % 64);
    return {hash % words_.size(), mask};
  }

  std::vector<uint64_t> words_;
  MemoryReservation memory_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_KEY_FILTER_H_
