#ifndef TWINLEAF_BASE_ERRORS_PLANNER_H_
#define TWINLEAF_BASE_ERRORS_PLANNER_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kMissingJsonTableValue{3665, "22035"};
inline constexpr ErrorCode kWrongJsonTableValue{3666, "2203F"};
inline constexpr ErrorCode kTableFunctionWithoutAlias{3667, "42000"};
inline constexpr ErrorCode kJsonTableValueOutOfRange{3669, "22003"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_PLANNER_H_
