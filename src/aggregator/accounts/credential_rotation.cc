#include "aggregator/accounts/credential_rotation.h"

#include <optional>
#include <string>
#include <vector>

#include "aggregator/replication/channel_store.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "mysql/password.h"
#include "mysql/secret.h"

namespace twinleaf::aggregator {

namespace {

Status ReencryptChannels(const SqlThread& thread, const mysql::ClusterSecrets& secrets,
                         catalog::CatalogEditor& editor, std::vector<Status>& warnings) {
  TL_ASSIGN_OR_RETURN(ChannelMap channels, ReadChannels(thread));
  for (auto& [name, channel] : channels) {
    if (const auto password = mysql::DecryptSecret(channel.encrypted_password(), secrets)) {
      channel.set_encrypted_password(mysql::EncryptSecret(*password, secrets.primary));
      PutChannel(channel, editor);
    } else {
      warnings.push_back(MakeError(
          errors::kInternal,
          "SOURCE_PASSWORD of channel '{}' was set under an unknown cluster secret; set it again",
          name));
    }
  }
  return OkStatus();
}

}  // namespace

Status ReloadCertificate(Session& session) {
  const ServerOptions& options = session.thread().options();
  Status status = MakeError(errors::kTlsError, "this aggregator has no --tls-certificate");
  if (options.tls_context != nullptr && options.reload_certificate) {
    io::RunOnWorker(*session.thread().environment().workers,
                    [&] { status = options.reload_certificate(); });
  }
  if (status.ok()) return status;
  return MakeError(errors::kTlsReloadFailed, "Failed to reload TLS: {}", GetMessage(status));
}

Status ReencryptPasswords(Session& session) {
  TL_RETURN_IF_ERROR(session.transaction().PrepareDefinitionChange());
  TL_RETURN_IF_ERROR(session.table_locks().AdmitDefinitionChange());
  const mysql::ClusterSecrets secrets = session.thread().options().get_cluster_secrets();
  std::vector<Status> warnings;
  TL_RETURN_IF_ERROR(
      session.ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
        warnings.clear();
        for (const auto& [key, stored_account] : metadata.accounts.accounts()) {
          Account account = stored_account;
          for (std::string* record :
               {account.mutable_password_record(), account.mutable_secondary_password_record()}) {
            if (const std::optional<std::string> result =
                    mysql::ReencryptPasswordRecord(*record, secrets)) {
              *record = *result;
            } else {
              warnings.push_back(MakeError(
                  errors::kInternal,
                  "A password of '{}'@'{}' was set under an unknown cluster secret; set it again",
                  account.name(), account.host()));
            }
          }
          editor.PutEntry(key, catalog::SerializeEntry(account));
        }
        return ReencryptChannels(session.thread(), secrets, editor, warnings);
      }));
  for (const Status& warning : warnings) session.evaluation().warnings.Add(warning);
  return OkStatus();
}

}  // namespace twinleaf::aggregator
