#include "tests/support/safeguard_override.h"

#include <bitset>

namespace twinleaf {
namespace {

std::bitset<64> disabled_safeguards;

}  // namespace

// Replaces the weak definition of the product.
bool IsSafeguardEnabled(Safeguard safeguard) {
  return !disabled_safeguards[static_cast<size_t>(safeguard)];
}

namespace test_support {

SafeguardOverride::SafeguardOverride(Safeguard safeguard, bool is_enabled) : safeguard_(safeguard) {
  disabled_safeguards[static_cast<size_t>(safeguard)] = !is_enabled;
}

SafeguardOverride::~SafeguardOverride() {
  disabled_safeguards[static_cast<size_t>(safeguard_)] = false;
}

}  // namespace test_support
}  // namespace twinleaf
