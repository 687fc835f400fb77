#include <string>

#include "aggregator/statements/handlers.h"
#include "base/errors.h"

namespace twinleaf::aggregator {

// No trigger or event can be created, so this answers as MySQL does for one that does not exist.
Status ExecuteStatement(const sql::DropStoredProgramStatement& statement, const Request& request) {
  Session& session = request.session;
  TL_RETURN_IF_ERROR(session.ResolveDatabase(statement.name.database).status());
  TL_RETURN_IF_ERROR(session.transaction().PrepareDefinitionChange());
  Status error = MakeError(errors::kUnknownTrigger, "Trigger does not exist");
  if (statement.type == "EVENT" && statement.if_exists) {
    error = MakeError(errors::kUnknownFunction, "Event {} does not exist", statement.name.name);
  } else if (statement.type == "EVENT") {
    error = MakeError(errors::kUnknownEvent, "Unknown event '{}'", statement.name.name);
  }
  if (!statement.if_exists) return error;
  session.evaluation().warnings.Add(error, Warning::Level::kNote);
  return OkStatus();
}

}  // namespace twinleaf::aggregator
