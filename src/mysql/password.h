#ifndef TWINLEAF_MYSQL_PASSWORD_H_
#define TWINLEAF_MYSQL_PASSWORD_H_

#include <optional>
#include <string>
#include <string_view>

// Stored passwords and the caching_sha2_password exchange.
//
// Most clients log in without TLS only on that plugin's fast path, for which the server needs
// SHA256(SHA256(password)). A password record holds that digest encrypted with a key derived from
// the cluster secret and a random salt, and a salted PBKDF2 hash, which remains usable over TLS
// after the secret has changed. See journal/design/password-storage.md.
namespace twinleaf::mysql {

// Either is empty if the node has none.
struct ClusterSecrets {
  std::string primary;
  // The next or the former secret during a rotation. It encrypts no new records.
  std::string secondary;
};

// Returns 20 random bytes, none of them zero.
std::string GenerateNonce();

// Returns the record to store for `password`; it is empty if and only if `password` is. Takes
// several milliseconds.
std::string CreatePasswordRecord(std::string_view password, std::string_view cluster_secret);

// Returns `record` encrypted with `secrets.primary`, or nothing if neither secret decrypts it.
std::optional<std::string> ReencryptPasswordRecord(std::string_view record,
                                                   const ClusterSecrets& secrets);

enum class ScrambleResult {
  kAccepted,
  kRejected,
  // The record was created with another cluster secret, so only VerifyPassword() can decide.
  kPasswordRequired,
};

// Checks a client's answer to `nonce`.
ScrambleResult VerifyScramble(std::string_view record, const ClusterSecrets& secrets,
                              std::string_view nonce, std::string_view scramble);

// Takes several milliseconds.
bool VerifyPassword(std::string_view record, std::string_view password);

// Returns the answer of a client that knows `password`.
std::string ComputeScramble(std::string_view password, std::string_view nonce);

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_PASSWORD_H_
