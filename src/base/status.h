#ifndef TWINLEAF_BASE_STATUS_H_
#define TWINLEAF_BASE_STATUS_H_

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace twinleaf {

using absl::OkStatus;
using absl::Status;
using absl::StatusOr;

// The MySQL error number and SQLSTATE that a failed Status carries. base/errors.h lists all codes.
struct ErrorCode {
  constexpr ErrorCode(uint16_t error_number, std::string_view state) : number(error_number) {
    state.copy(sql_state.data(), sql_state.size());
  }
  std::string_view GetSqlState() const { return {sql_state.data(), sql_state.size()}; }
  bool operator==(const ErrorCode&) const = default;

  uint16_t number;
  std::array<char, 5> sql_state{};
};

Status MakeErrorFromText(ErrorCode code, std::string_view message);

template <typename... Arguments>
Status MakeError(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return MakeErrorFromText(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns error 1235, which names `feature`.
Status MakeUnsupportedError(std::string_view feature);

// Returns an I/O error that names `operation` and describes `error_number`, an errno value.
Status MakeSystemError(int error_number, std::string_view operation);

// Returns the code of a failed `status`, or errors::kInternal if it carries none.
ErrorCode GetErrorCode(const Status& status);

inline bool HasErrorCode(const Status& status, ErrorCode code) {
  return !status.ok() && GetErrorCode(status) == code;
}

// Returns the message of `status`. The view is valid as long as `status` is.
inline std::string_view GetMessage(const Status& status) {
  return {status.message().data(), status.message().size()};
}

// The wire format of a Status, OK included.
void WriteStatus(const Status& status, ByteWriter& writer);
Status ReadStatus(ByteReader& reader);

}  // namespace twinleaf

#define TL_RETURN_IF_ERROR(expression)                                           \
  do {                                                                           \
    if (::absl::Status tl_status = (expression); !tl_status.ok()) [[unlikely]] { \
      return tl_status;                                                          \
    }                                                                            \
  } while (false)

#define TL_CONCATENATE_TOKENS(left, right) left##right
#define TL_CONCATENATE(left, right) TL_CONCATENATE_TOKENS(left, right)
#define TL_ASSIGN_OR_RETURN_WITH(result, target, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.ok()) [[unlikely]] {                    \
    return std::move(result).status();                \
  }                                                   \
  target = *std::move(result)

// Evaluates a StatusOr expression, and returns its error or assigns its value to `target`.
#define TL_ASSIGN_OR_RETURN(target, ...) \
  TL_ASSIGN_OR_RETURN_WITH(TL_CONCATENATE(tl_result_, __COUNTER__), target, __VA_ARGS__)

#endif  // TWINLEAF_BASE_STATUS_H_
