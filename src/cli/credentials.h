#ifndef TWINLEAF_CLI_CREDENTIALS_H_
#define TWINLEAF_CLI_CREDENTIALS_H_

#include <cstddef>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "base/status.h"
#include "io/tls_stream.h"
#include "mysql/password.h"

namespace twinleaf::cli {

inline constexpr size_t kMinSecretSize = 16;

// Returns the file's text without surrounding white space, or "" if `path` is empty.
StatusOr<std::string> ReadCredentialFile(const std::string& path, size_t min_size);

// The cluster secrets and the TLS certificate of a node. Thread-safe after the first call of each
// loader.
class Credentials {
 public:
  // An empty path stands for a credential that the node does not have.
  Credentials(std::string secret_path, std::string certificate_path, std::string key_path)
      : secret_path_(std::move(secret_path)),
        certificate_path_(std::move(certificate_path)),
        key_path_(std::move(key_path)) {}

  // These read the files, for the connections that start afterwards. They block, and change nothing
  // if they fail. The optional secondary secret is in `secret_path` with the suffix ".secondary".
  Status LoadSecrets();
  Status LoadCertificate();

  mysql::ClusterSecrets GetSecrets() const;
  // Null without a secret, and without a certificate. A reload does not change the pointers.
  io::TlsContext* node_tls() const { return node_tls_.get(); }
  io::TlsContext* client_tls() const { return client_tls_.get(); }

 private:
  const std::string secret_path_;
  const std::string certificate_path_;
  const std::string key_path_;
  std::mutex load_mutex_;
  mutable std::mutex secrets_mutex_;  // Never held during I/O, since logins take it.
  mysql::ClusterSecrets secrets_;
  std::unique_ptr<io::TlsContext> node_tls_;
  std::unique_ptr<io::TlsContext> client_tls_;
};

}  // namespace twinleaf::cli

#endif  // TWINLEAF_CLI_CREDENTIALS_H_
