#ifndef TWINLEAF_BASE_OVERLOAD_ERROR_H_
#define TWINLEAF_BASE_OVERLOAD_ERROR_H_

#include <string_view>
#include <utility>

#include "base/errors.h"
#include "base/status.h"

namespace twinleaf {

// Clients' retry loops search the message of errors::kRetryable for this text, so it never changes
// and no other cause may use it.
inline constexpr std::string_view kOverloadMarker = "[overload]";

// Returns errors::kRetryable for a statement that is refused for lack of capacity.
template <typename... Arguments>
Status MakeOverloadError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(errors::kRetryable, "{} {}", kOverloadMarker,
                   fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline bool IsOverloadError(const Status& status) {
  return HasErrorCode(status, errors::kRetryable) &&
         GetMessage(status).starts_with(kOverloadMarker);
}

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_OVERLOAD_ERROR_H_
