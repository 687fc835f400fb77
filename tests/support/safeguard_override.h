#ifndef TWINLEAF_TESTS_SUPPORT_SAFEGUARD_OVERRIDE_H_
#define TWINLEAF_TESTS_SUPPORT_SAFEGUARD_OVERRIDE_H_

#include "base/safeguards.h"

namespace twinleaf::test_support {

// Sets the result of IsSafeguardEnabled() for the whole process, while it exists. Not thread-safe.
class SafeguardOverride {
 public:
  explicit SafeguardOverride(Safeguard safeguard, bool is_enabled = false);
  SafeguardOverride(const SafeguardOverride&) = delete;
  SafeguardOverride& operator=(const SafeguardOverride&) = delete;
  ~SafeguardOverride();

 private:
  const Safeguard safeguard_;
};

}  // namespace twinleaf::test_support

#endif  // TWINLEAF_TESTS_SUPPORT_SAFEGUARD_OVERRIDE_H_
