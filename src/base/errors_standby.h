#ifndef TWINLEAF_BASE_ERRORS_STANDBY_H_
#define TWINLEAF_BASE_ERRORS_STANDBY_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kReadOnlyMode{1836, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_STANDBY_H_
