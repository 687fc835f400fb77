#ifndef TWINLEAF_STORAGE_LSM_BLOOM_FILTER_H_
#define TWINLEAF_STORAGE_LSM_BLOOM_FILTER_H_

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

// A Bloom filter that keeps the bits of each key in one cache line. It is a stored format.
namespace twinleaf::storage {

uint64_t HashFilterKey(std::string_view key);

std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_key);
bool MayContainHash(std::string_view filter, uint64_t hash);
bool IsValidFilterSize(size_t size);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_BLOOM_FILTER_H_
