#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_LOGIN_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_LOGIN_H_

#include <string_view>

#include "aggregator/connection/client_channel.h"
#include "aggregator/session/session.h"
#include "mysql/handshake.h"

namespace twinleaf::aggregator {

// Authenticates `request`, which answers `nonce`, and exchanges further messages with the client
// if it needs them. Does not send the final OK or error. On success it sets the user and the
// account host of `*identity`. Must be called on a fiber.
Status Authenticate(const mysql::LoginRequest& request, std::string_view nonce, SqlThread& thread,
                    ClientChannel& channel, Identity* identity);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_LOGIN_H_
