#include "aggregator/accounts/login.h"

#include <algorithm>
#include <string>

#include "base/errors.h"
#include "mysql/password.h"
#include "types/latin1.h"

namespace twinleaf::aggregator {
namespace {

// Some clients announce latin1, and send the bytes of a UTF-8 name.
const Account* FindAccount(const mysql::LoginRequest& request, const Identity& identity,
                           const Metadata& metadata) {
  const Account* account = metadata.accounts.FindForLogin(request.user, identity.client_host);
  if (account != nullptr || !IsLatin1(FindCollationById(request.collation_id))) return account;
  return metadata.accounts.FindForLogin(DecodeLatin1(request.user), identity.client_host);
}

mysql::ScrambleResult VerifyAccount(const Account* account, std::string_view nonce,
                                    std::string_view scramble, const Identity& identity,
                                    const ServerOptions& options) {
  if (account == nullptr ||
      (account->password_record().empty() && !IsLoopbackHost(identity.client_host))) {
    return mysql::ScrambleResult::kRejected;
  }
  const mysql::ClusterSecrets secrets = options.get_cluster_secrets();
  const mysql::ScrambleResult primary =
      mysql::VerifyScramble(account->password_record(), secrets, nonce, scramble);
  if (primary == mysql::ScrambleResult::kAccepted || account->secondary_password_record().empty())
    return primary;
  const mysql::ScrambleResult secondary =
      mysql::VerifyScramble(account->secondary_password_record(), secrets, nonce, scramble);
  return secondary == mysql::ScrambleResult::kRejected ? primary : secondary;
}

// A new account such as root@localhost must not lock out the last usable administrator. A login
// from another address needs a password and the cluster secret.
const Account* FindLockedOutAdministrator(const mysql::LoginRequest& request,
                                          const Identity& identity, const Metadata& metadata,
                                          const ServerOptions& options) {
  if (!IsLoopbackHost(identity.client_host)) return nullptr;
  const Account* hidden =
      metadata.accounts.FindHiddenAdministrator(request.user, identity.client_host);
  if (hidden == nullptr || options.get_cluster_secrets().primary.empty()) return hidden;
  const bool has_remote_administrator =
      std::ranges::any_of(metadata.accounts.accounts(), [](const auto& entry) {
        const Account& account = entry.second;
        return IsAdministrator(account) && !account.is_locked() &&
               !account.password_record().empty();
      });
  return has_remote_administrator ? nullptr : hidden;
}

// The full exchange of caching_sha2_password, in which the client sends the password itself.
StatusOr<bool> RequestPassword(const Account& account, SqlThread& thread, ClientChannel& channel) {
  channel.Send(mysql::WriteAuthenticationProgress,
               mysql::AuthenticationProgress::kPasswordRequired);
  std::string message;
  TL_RETURN_IF_ERROR(channel.ReadMessage(&message));
  const std::string_view password = mysql::MessageReader(message).ReadNullTerminatedString();
  bool is_correct = false;
  io::RunOnWorker(*thread.environment().workers, [&] {
    is_correct = mysql::VerifyPassword(account.password_record(), password) ||
                 mysql::VerifyPassword(account.secondary_password_record(), password);
  });
  return is_correct;
}

}  // namespace

Status Authenticate(const mysql::LoginRequest& request, std::string_view nonce, SqlThread& thread,
                    ClientChannel& channel, Identity* identity) {
  if (thread.options().require_tls && !identity->uses_tls) {
    return MakeError(errors::kTlsRequired,
                     "Connections using insecure transport are prohibited; connect with TLS");
  }
  std::string scramble = request.authentication_data;
  if (request.plugin != mysql::kAuthenticationPlugin) {
    channel.Send(mysql::WriteAuthenticationSwitch, nonce);
    TL_RETURN_IF_ERROR(channel.ReadMessage(&scramble));
  }
  MetadataPointer metadata = thread.GetMetadata();
  const Account* account = FindAccount(request, *identity, *metadata);
  // An aggregator that is partitioned from the cluster cannot know whether the account still
  // exists, and has no rows to give. It admits only administrators, who need it to diagnose the
  // failure.
  const bool is_confirmed =
      account == nullptr || !IsAdministrator(*account) || thread.HasConfirmedAccounts();
  if (is_confirmed) TL_RETURN_IF_ERROR(thread.ConfirmAccounts());
  mysql::ScrambleResult result{};
  // The account may just have been created or changed through another aggregator.
  do {
    metadata = thread.GetMetadata();
    account = FindLockedOutAdministrator(request, *identity, *metadata, thread.options());
    result = VerifyAccount(account, nonce, scramble, *identity, thread.options());
    if (result == mysql::ScrambleResult::kAccepted) break;
    account = FindAccount(request, *identity, *metadata);
    result = VerifyAccount(account, nonce, scramble, *identity, thread.options());
  } while (result == mysql::ScrambleResult::kRejected &&
           thread.SynchronizeMetadata(metadata->version()).value_or(false));

  bool is_accepted = result == mysql::ScrambleResult::kAccepted;
  if (is_accepted && !account->password_record().empty()) {
    channel.Send(mysql::WriteAuthenticationProgress,
                 mysql::AuthenticationProgress::kFastPathSucceeded);
  } else if (result == mysql::ScrambleResult::kPasswordRequired) {
    if (!identity->uses_tls) {
      return MakeError(errors::kTlsRequired,
                       "The password was set under another cluster secret; connect with TLS and "
                       "set it again");
    }
    TL_ASSIGN_OR_RETURN(is_accepted, RequestPassword(*account, thread, channel));
  }
  if (!is_accepted) {
    return MakeError(errors::kAccessDenied, "Access denied for user '{}'@'{}' (using password: {})",
                     request.user, identity->client_host, scramble.size() > 1 ? "YES" : "NO");
  }
  if (account->requires_tls() && !identity->uses_tls) {
    return MakeError(errors::kTlsRequired, "The account has REQUIRE SSL; connect with TLS");
  }
  if (account->is_locked()) {
    return MakeError(errors::kAccountLocked, "Access denied for user '{}'@'{}'. Account is locked.",
                     request.user, identity->client_host);
  }
  TL_RETURN_IF_ERROR(
      thread.server().connection_limiter.RegisterConnection(*account, identity->connection_id));
  identity->user = account->name();
  if (!is_confirmed) identity->unconfirmed_credentials = SerializeCredentials(*account);
  identity->account_id = account->id();
  identity->account_host = account->host();
  return OkStatus();
}

}  // namespace twinleaf::aggregator
