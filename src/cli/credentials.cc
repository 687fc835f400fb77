#include "cli/credentials.h"

#include <absl/strings/ascii.h>

#include <filesystem>
#include <system_error>

#include "base/errors.h"
#include "base/text_file.h"

namespace twinleaf::cli {
namespace {

void InstallContext(std::unique_ptr<io::TlsContext> source,
                    std::unique_ptr<io::TlsContext>& target) {
  if (target != nullptr) return target->ReplaceCredentials(std::move(source));
  target = std::move(source);
}

}  // namespace

StatusOr<std::string> ReadCredentialFile(const std::string& path, size_t min_size) {
  if (path.empty()) return "";
  TL_ASSIGN_OR_RETURN(std::string text, ReadTextFile(path));
  absl::StripAsciiWhitespace(&text);
  if (text.size() < min_size) {
    return MakeError(errors::kInvalidArgument, "{} holds {} characters, expected {} or more", path,
                     text.size(), min_size);
  }
  return text;
}

Status Credentials::LoadSecrets() {
  if (secret_path_.empty()) return OkStatus();
  const std::lock_guard load_lock(load_mutex_);
  mysql::ClusterSecrets secrets;
  TL_ASSIGN_OR_RETURN(secrets.primary, ReadCredentialFile(secret_path_, kMinSecretSize));
  const std::string secondary_path = secret_path_ + ".secondary";
  if (std::error_code error; std::filesystem::exists(secondary_path, error)) {
    TL_ASSIGN_OR_RETURN(secrets.secondary, ReadCredentialFile(secondary_path, kMinSecretSize));
  }
  TL_ASSIGN_OR_RETURN(auto context,
                      io::TlsContext::CreateWithSharedSecret(secrets.primary, secrets.secondary));
  InstallContext(std::move(context), node_tls_);
  const std::lock_guard secrets_lock(secrets_mutex_);
  secrets_ = std::move(secrets);
  return OkStatus();
}

Status Credentials::LoadCertificate() {
  if (certificate_path_.empty()) return OkStatus();
  const std::lock_guard lock(load_mutex_);
  TL_ASSIGN_OR_RETURN(const std::string certificate, ReadTextFile(certificate_path_));
  TL_ASSIGN_OR_RETURN(const std::string key, ReadTextFile(key_path_));
  TL_ASSIGN_OR_RETURN(auto context, io::TlsContext::CreateWithCertificate(certificate, key));
  InstallContext(std::move(context), client_tls_);
  return OkStatus();
}

mysql::ClusterSecrets Credentials::GetSecrets() const {
  const std::lock_guard lock(secrets_mutex_);
  return secrets_;
}

}  // namespace twinleaf::cli
