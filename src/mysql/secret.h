#ifndef TWINLEAF_MYSQL_SECRET_H_
#define TWINLEAF_MYSQL_SECRET_H_

#include <optional>
#include <string>
#include <string_view>

#include "mysql/password.h"

namespace twinleaf::mysql {

// These protect a stored password that the cluster itself must send to another server. With another
// `cluster_secret`, the decryption returns nothing.
std::string EncryptSecret(std::string_view secret, std::string_view cluster_secret);
std::optional<std::string> DecryptSecret(std::string_view encrypted, const ClusterSecrets& secrets);

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_SECRET_H_
