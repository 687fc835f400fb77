#ifndef TWINLEAF_BASE_ERRORS_LSM_H_
#define TWINLEAF_BASE_ERRORS_LSM_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kDiskFull{1021, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_LSM_H_
