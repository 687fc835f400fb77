#ifndef TWINLEAF_BASE_PREFETCH_H_
#define TWINLEAF_BASE_PREFETCH_H_

#include <cstddef>

namespace twinleaf {

inline constexpr size_t kCacheLineSize = 64;

// Starts to load `size` bytes into the processor's cache. `address` need not be valid.
// Always inlined, because GCC removes calls to a function whose only effect is a prefetch.
[[gnu::always_inline]] inline void PrefetchMemory(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_PREFETCH_H_
