#ifndef TWINLEAF_MYSQL_HANDSHAKE_H_
#define TWINLEAF_MYSQL_HANDSHAKE_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "mysql/packet.h"

// The messages of the connection phase.
namespace twinleaf::mysql {

inline constexpr std::string_view kAuthenticationPlugin = "caching_sha2_password";

struct Greeting {
  std::string_view server_version;
  uint32_t connection_id = 0;
  uint32_t capabilities = 0;
  std::string_view nonce;     // From GenerateNonce().
  uint16_t status_flags = 0;  // Those of a new session.
};

// A handshake response or a COM_CHANGE_USER.
struct LoginRequest {
  // Those that both sides have.
  uint32_t capabilities = 0;
  // Zero if the client named none.
  uint16_t collation_id = 0;
  // The client starts TLS, and then sends the complete request. The strings are empty.
  bool is_tls_request = false;
  std::string user;
  std::string authentication_data;
  std::string database;
  std::string plugin;
  std::string program_name;  // The connection attribute of that name, if any.
};

enum class AuthenticationProgress : uint8_t { kFastPathSucceeded = 3, kPasswordRequired = 4 };

void WriteGreeting(const Greeting& greeting, MessageWriter& writer);

// Asks a client that used another plugin to answer `nonce` with kAuthenticationPlugin.
void WriteAuthenticationSwitch(std::string_view nonce, MessageWriter& writer);
void WriteAuthenticationProgress(AuthenticationProgress progress, MessageWriter& writer);

StatusOr<LoginRequest> ParseHandshakeResponse(std::string_view message,
                                              uint32_t server_capabilities);

// `arguments` follow the command byte.
StatusOr<LoginRequest> ParseChangeUser(std::string_view arguments, uint32_t capabilities);

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_HANDSHAKE_H_
