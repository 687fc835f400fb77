#ifndef TWINLEAF_BASE_ERRORS_LEAD_H_
#define TWINLEAF_BASE_ERRORS_LEAD_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kUnknownTrigger{1360, "HY000"};
inline constexpr ErrorCode kUnknownEvent{1539, "HY000"};
inline constexpr ErrorCode kUnknownLocale{1649, "HY000"};
inline constexpr ErrorCode kKeyUpdatedUnderTwoAliases{1706, "HY000"};
inline constexpr ErrorCode kUnknownUser{3162, "HY000"};
inline constexpr ErrorCode kUnknownAuthorizationId{3523, "HY000"};
inline constexpr ErrorCode kRoleNotGranted{3530, "HY000"};
inline constexpr ErrorCode kInvalidCast{3998, "HY000"};
inline constexpr ErrorCode kRoleCycle{4027, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_LEAD_H_
