#include "storage/lsm/bloom_filter.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinleaf::storage {
namespace {

constexpr size_t kLineSize = 64;
// Close to the optimum from 5 to 12 bits for each key.
constexpr int kProbeCount = 4;

// Calls `visit(byte_index, mask)` for each bit of `hash`.
template <typename Visitor>
void VisitBits(size_t filter_size, uint64_t hash, Visitor visit) {
  const size_t line_offset = ((hash >> 36) * (filter_size / kLineSize) >> 28) * kLineSize;
  for (int i = 0; i < kProbeCount; ++i, hash >>= 9) {
    visit(line_offset + (hash >> 3) % kLineSize, static_cast<char>(1 << hash % 8));
  }
}

}  // namespace

uint64_t HashFilterKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_key) {
  std::string filter((hashes.size() * bits_per_key / (8 * kLineSize) + 1) * kLineSize, '\0');
  for (const uint64_t hash : hashes) {
    VisitBits(filter.size(), hash, [&](size_t index, char mask) { filter[index] |= mask; });
  }
  return filter;
}

bool IsValidFilterSize(size_t size) { return size > 0 && size % kLineSize == 0; }

bool MayContainHash(std::string_view filter, uint64_t hash) {
  bool has_all_bits = true;
  VisitBits(filter.size(), hash,
            [&](size_t index, char mask) { has_all_bits &= (filter[index] & mask) != 0; });
  return has_all_bits;
}

}  // namespace twinleaf::storage
