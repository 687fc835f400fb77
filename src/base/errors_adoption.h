#ifndef TWINLEAF_BASE_ERRORS_ADOPTION_H_
#define TWINLEAF_BASE_ERRORS_ADOPTION_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kUserLimitReached{1226, "42000"};
inline constexpr ErrorCode kAccountLocked{3118, "HY000"};
inline constexpr ErrorCode kEmptySecondaryPassword{3878, "HY000"};
inline constexpr ErrorCode kTlsReloadFailed{3888, "HY000"};
inline constexpr ErrorCode kEmptyPrimaryPassword{3895, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_ADOPTION_H_
