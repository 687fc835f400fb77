#ifndef TWINLEAF_BASE_ERRORS_SPILL_H_
#define TWINLEAF_BASE_ERRORS_SPILL_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kTemporarySpaceFull{1114, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_SPILL_H_
