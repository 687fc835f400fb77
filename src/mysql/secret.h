#ifndef TWINLEAF_MYSQL_SECRET_H_
#define TWINLEAF_MYSQL_SECRET_H_

#include <string>
#include <string_view>

namespace twinleaf::mysql {

// These protect a stored password that the cluster itself must send to another server. With another
// `cluster_secret`, the decryption gives arbitrary bytes.
std::string EncryptSecret(std::string_view secret, std::string_view cluster_secret);
std::string DecryptSecret(std::string_view encrypted, std::string_view cluster_secret);

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_SECRET_H_
