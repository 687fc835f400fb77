#include "mysql/handshake.h"

#include "base/errors.h"
#include "mysql/constants.h"

namespace twinleaf::mysql {
namespace {

constexpr uint8_t kProtocolVersion = 10;
constexpr size_t kFirstNoncePartSize = 8;
constexpr size_t kGreetingFillerSize = 10;
constexpr size_t kResponseFillerSize = 23;

}  // namespace

void WriteGreeting(const Greeting& greeting, MessageWriter& writer) {
  writer.WriteByte(kProtocolVersion);
  writer.WriteNullTerminatedString(greeting.server_version);
  writer.WriteFixed(greeting.connection_id);
  writer.WriteNullTerminatedString(greeting.nonce.substr(0, kFirstNoncePartSize));
  writer.WriteFixed<uint16_t>(greeting.capabilities);
  writer.WriteByte(kDefaultCollationId);
  writer.WriteFixed(greeting.status_flags);
  writer.WriteFixed<uint16_t>(greeting.capabilities >> 16);
  writer.WriteByte(greeting.nonce.size() + 1);
  writer.output()->append(kGreetingFillerSize, '\0');
  writer.WriteNullTerminatedString(greeting.nonce.substr(kFirstNoncePartSize));
  writer.WriteNullTerminatedString(kAuthenticationPlugin);
}

void WriteAuthenticationSwitch(std::string_view nonce, MessageWriter& writer) {
  writer.WriteByte(0xfe);
  writer.WriteNullTerminatedString(kAuthenticationPlugin);
  writer.WriteNullTerminatedString(nonce);
}

void WriteAuthenticationProgress(AuthenticationProgress progress, MessageWriter& writer) {
  writer.WriteByte(0x01);
  writer.WriteFixed(progress);
}

StatusOr<LoginRequest> ParseHandshakeResponse(std::string_view message,
                                              uint32_t server_capabilities) {
  MessageReader reader(message);
  LoginRequest request;
  const auto client_capabilities = reader.ReadFixed<uint32_t>();
  request.capabilities = client_capabilities & server_capabilities;
  reader.ReadFixed<uint32_t>();  // The client's maximum message size.
  request.collation_id = reader.ReadByte();
  reader.ReadRaw(kResponseFillerSize);
  constexpr uint32_t kRequired = capability::kProtocol41 | capability::kPluginAuthentication;
  if (!reader.ok() || (request.capabilities & kRequired) != kRequired) {
    return MakeError(errors::kBadHandshake,
                     "Bad handshake: the client must support protocol 4.1 and plugin "
                     "authentication");
  }
  if (reader.empty()) {
    if ((request.capabilities & capability::kTls) == 0) {
      return MakeError(errors::kBadHandshake, "Bad handshake: the server does not offer TLS");
    }
    request.is_tls_request = true;
    return request;
  }
  request.user = reader.ReadNullTerminatedString();
  request.authentication_data = (request.capabilities & capability::kLengthEncodedAuthentication)
                                    ? reader.ReadLengthEncodedString()
                                    : reader.ReadRaw(reader.ReadByte());
  if (request.capabilities & capability::kConnectWithDatabase) {
    request.database = reader.ReadNullTerminatedString();
  }
  request.plugin = reader.ReadNullTerminatedString();
  if (!reader.ok())
    return MakeError(errors::kBadHandshake, "Bad handshake: the response is truncated");
  MessageReader attributes(reader.ReadLengthEncodedString());
  while (attributes.ok() && !attributes.empty()) {
    const std::string_view name = attributes.ReadLengthEncodedString();
    const std::string_view value = attributes.ReadLengthEncodedString();
    if (name == "program_name") request.program_name = value;
  }
  return request;
}

StatusOr<LoginRequest> ParseChangeUser(std::string_view arguments, uint32_t capabilities) {
  MessageReader reader(arguments);
  LoginRequest request;
  request.capabilities = capabilities;
  request.user = reader.ReadNullTerminatedString();
  request.authentication_data = reader.ReadRaw(reader.ReadByte());
  request.database = reader.ReadNullTerminatedString();
  if (!reader.empty()) request.collation_id = reader.ReadFixed<uint16_t>();
  request.plugin = reader.ReadNullTerminatedString();
  if (!reader.ok()) return MakeError(errors::kMalformedPacket, "Malformed COM_CHANGE_USER packet");
  return request;
}

}  // namespace twinleaf::mysql
