#include "io/linux/table_descriptors.h"

#include <algorithm>
#include <atomic>

#include "io/linux/process_limits.h"

namespace twinleaf::io {
namespace {

std::atomic<size_t> reserved_count = 0;
std::atomic<size_t> kept_count = 0;

}  // namespace

void ReserveNonTableDescriptors(size_t count) { reserved_count = count; }

bool TryKeepTableDescriptor(int descriptor, bool is_second) {
  const size_t limit = GetDescriptorLimit();
  const size_t share = limit - std::clamp(reserved_count.load(), limit / 2, limit);
  // The kernel assigns the lowest free descriptor, so a high one shows that few are left.
  if (descriptor < 0 || static_cast<size_t>(descriptor) >= limit / 4 * 3 ||
      kept_count >= (is_second ? share / 2 : share)) {
    return false;
  }
  ++kept_count;
  return true;
}

void ReleaseTableDescriptors(size_t count) { kept_count -= count; }

}  // namespace twinleaf::io
