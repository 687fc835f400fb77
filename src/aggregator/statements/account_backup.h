#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_ACCOUNT_BACKUP_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_ACCOUNT_BACKUP_H_

#include <map>
#include <string>

#include "aggregator/session/session.h"
#include "base/status.h"

// The WITH ACCOUNTS clause of BACKUP and RESTORE.
namespace twinleaf::aggregator {

// Returns the catalog entries of all accounts. Fails unless the session's account is an
// administrator, because the clause reveals password verifiers and can grant any privilege.
StatusOr<std::map<std::string, std::string>> ExportAccounts(Session& session);

// Creates the accounts of `entries`. One that exists stays unchanged, and gets a note.
Status ImportAccounts(const std::map<std::string, std::string>& entries, Session& session);

// Fails if the secrets of this node cannot decrypt the password of one of the accounts of `origin`
// that this cluster lacks, or has with the same password.
Status CheckPasswordsAreReadable(const topology::CatalogState& origin, Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_ACCOUNT_BACKUP_H_
