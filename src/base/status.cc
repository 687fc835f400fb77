#include "base/status.h"

#include <absl/strings/cord.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/errors.h"

namespace twinleaf {
namespace {

constexpr char kErrorCodePayload[] = "code";
// A message can quote a client's input. Sessions keep it, and nodes send it to each other.
constexpr size_t kMaxMessageSize = 8192;

void WriteErrorCode(ErrorCode code, ByteWriter& writer) {
  writer.WriteFixed(code.number);
  writer.WriteRaw(code.GetSqlState());
}

ErrorCode ReadErrorCode(ByteReader& reader) {
  const auto number = reader.ReadFixed<uint16_t>();
  return {number, reader.ReadRaw(errors::kInternal.sql_state.size())};
}

}  // namespace

Status MakeErrorFromText(ErrorCode code, std::string_view message) {
  size_t size = std::min(message.size(), kMaxMessageSize);
  // Does not split a UTF-8 character.
  while (size > 0 && size < message.size() && (message[size] & 0xc0) == 0x80) --size;
  Status status(absl::StatusCode::kUnknown, {message.data(), size});
  std::string payload;
  ByteWriter writer(&payload);
  WriteErrorCode(code, writer);
  status.SetPayload(kErrorCodePayload, absl::Cord(payload));
  return status;
}

Status MakeUnsupportedError(std::string_view feature) {
  return MakeError(errors::kUnsupported, "This version of Twinleaf doesn't yet support '{}'",
                   feature);
}

Status MakeSystemError(int error_number, std::string_view operation) {
  return MakeError(error_number == ENOENT ? errors::kFileNotFound : errors::kIo, "{}: {}",
                   operation, std::generic_category().message(error_number));
}

ErrorCode GetErrorCode(const Status& status) {
  const auto payload = status.GetPayload(kErrorCodePayload);
  if (!payload) return errors::kInternal;
  const std::string bytes(*payload);
  ByteReader reader(bytes);
  return ReadErrorCode(reader);
}

void WriteStatus(const Status& status, ByteWriter& writer) {
  writer.WriteBool(status.ok());
  if (status.ok()) return;
  WriteErrorCode(GetErrorCode(status), writer);
  writer.WriteString(GetMessage(status));
}

Status ReadStatus(ByteReader& reader) {
  if (reader.ReadBool()) return OkStatus();
  const ErrorCode code = ReadErrorCode(reader);
  const std::string_view message = reader.ReadString();
  if (!reader.ok()) return MakeError(errors::kCorruption, "encoded status is truncated");
  return MakeErrorFromText(code, message);
}

}  // namespace twinleaf
