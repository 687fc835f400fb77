#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_CREDENTIAL_ROTATION_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_CREDENTIAL_ROTATION_H_

#include "aggregator/session/session.h"
#include "base/status.h"

// The forms of ALTER INSTANCE. The caller has checked the session's privileges.
namespace twinleaf::aggregator {

// Makes this aggregator read its certificate and key again.
Status ReloadCertificate(Session& session);

// Encrypts all password verifiers and replication passwords with this aggregator's primary cluster
// secret. Adds a warning for each verifier that neither of its secrets decrypts.
Status ReencryptPasswords(Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_CREDENTIAL_ROTATION_H_
