#ifndef TWINLEAF_ACCESS_KEY_CLASS_H_
#define TWINLEAF_ACCESS_KEY_CLASS_H_

#include <cstdint>
#include <string_view>

#include "access/sorted_run.h"
#include "base/bytes.h"

namespace twinleaf::access {

// How the key-value layer accounts for an entry. It knows nothing else about the keys of programs.
enum class KeyClass : uint8_t {
  kOrdinary,
  // An entry that a statement writes only for a later repair. It has an allowance of its own, so
  // that it lowers no limit of the transaction.
  kAuxiliary,
  // Temporary data of a bulk job. It is refused while the disk is nearly full.
  kBulk,
};

// Returns the id of the index or sequence that the kOrdinary `key` belongs to.
inline uint32_t GetStorageId(std::string_view key) {
  return ByteReader(key).ReadBigEndian<uint32_t>() - (uint32_t{1} << 24);
}

inline KeyClass ClassifyKey(std::string_view key) {
  // The keys of kMoveRecordStorageId; see docs/internals/storage-format.md.
  constexpr std::string_view kMoveRecordPrefix("\1\0\0\0", 4);
  if (key.starts_with(kMoveRecordPrefix)) return KeyClass::kAuxiliary;
  return key.starts_with(kLoadKeyPrefix) ? KeyClass::kBulk : KeyClass::kOrdinary;
}

// Returns whether `key` has only a storage id, like that of a sequence allocator or of the outcome
// of a load.
inline bool IsStorageIdKey(std::string_view key) { return key.size() == sizeof(uint32_t); }

// Returns whether `key` is that of a changed row in the log of a materialized view: a storage id,
// the section and a timestamp. See docs/internals/materialized-views.md.
inline bool IsViewLogKey(std::string_view key) {
  constexpr char kChangeSection = 4;
  return key.size() == sizeof(uint32_t) + 1 + sizeof(uint64_t) &&
         key[sizeof(uint32_t)] == kChangeSection;
}

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_KEY_CLASS_H_
