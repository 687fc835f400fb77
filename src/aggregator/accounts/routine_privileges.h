#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_ROUTINE_PRIVILEGES_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_ROUTINE_PRIVILEGES_H_

#include <string>

#include "aggregator/accounts/accounts.h"
#include "aggregator/session/session.h"
#include "introspection/information_schema.h"
#include "sql/ast_ddl.h"

// MySQL's rules for the owners of stored routines.
namespace twinleaf::aggregator {

introspection::RoutineVisibility GetRoutineVisibility(const catalog::Routine& routine,
                                                      const Session& session);

// Returns the definer of the new routine. Only SUPER can name another account, which need not
// exist.
StatusOr<AccountName> ChooseRoutineDefiner(const sql::CreateRoutine& statement, Session& session);

// These implement automatic_sp_privileges: the creator of a routine gets EXECUTE and ALTER ROUTINE
// if it lacks them, and all grants on a dropped routine are revoked. The routine has been changed
// already, so a failure is a warning.
void GrantToRoutineCreator(const sql::RoutineName& routine, Session& session);
void RevokeRoutineGrants(const sql::RoutineName& routine, Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_ROUTINE_PRIVILEGES_H_
