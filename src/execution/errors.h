#ifndef TWINLEAF_EXECUTION_ERRORS_H_
#define TWINLEAF_EXECUTION_ERRORS_H_

#include <string_view>

#include "base/errors.h"
#include "base/status.h"

namespace twinleaf::execution {

inline constexpr ErrorCode kSubqueryHasSeveralRows{1242, "21000"};
inline constexpr ErrorCode kRowIsReferenced{1451, "23000"};
inline constexpr ErrorCode kNoReferencedRow{1452, "23000"};
inline constexpr ErrorCode kSequenceExhausted{1467, "HY000"};
inline constexpr ErrorCode kCascadeTooDeep{3008, "HY000"};
inline constexpr ErrorCode kRecursionTooDeep{3636, "HY000"};
inline constexpr ErrorCode kCheckViolated{3819, "HY000"};

// These two never leave this library.

// The precondition of a mutation failed on a leaf. The message locates the mutation.
inline constexpr ErrorCode kMutationRejected{60010, "HY000"};
// A generated AUTO_INCREMENT value exists already. The message is that of error 1062.
inline constexpr ErrorCode kGeneratedValueExists{60011, "HY000"};

inline Status MakeMalformedError(std::string_view subject) {
  return MakeError(errors::kCorruption, "Malformed {}", subject);
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_ERRORS_H_
