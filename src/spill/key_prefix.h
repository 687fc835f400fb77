#ifndef TWINLEAF_SPILL_KEY_PREFIX_H_
#define TWINLEAF_SPILL_KEY_PREFIX_H_

#include <cstdint>
#include <string_view>

namespace twinleaf::spill {

// Returns the first bytes of `key` as a number. If the numbers of two keys differ, they have the
// order of the keys, so a sort seldom needs the keys themselves.
inline uint64_t LoadKeyPrefix(std::string_view key) {
  uint64_t bytes = 0;
  key.copy(reinterpret_cast<char*>(&bytes), sizeof(bytes));
  return __builtin_bswap64(bytes);
}

}  // namespace twinleaf::spill

#endif  // TWINLEAF_SPILL_KEY_PREFIX_H_
