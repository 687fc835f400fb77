#ifndef TWINLEAF_EXECUTION_MALFORMED_ERROR_H_
#define TWINLEAF_EXECUTION_MALFORMED_ERROR_H_

#include <string_view>

#include "base/errors.h"
#include "base/status.h"

namespace twinleaf::execution {

inline Status MakeMalformedError(std::string_view subject) {
  return MakeError(errors::kCorruption, "Malformed {}", subject);
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MALFORMED_ERROR_H_
