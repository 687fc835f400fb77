#include "aggregator/replication/binary_log.h"
#include "aggregator/statements/handlers.h"

namespace twinleaf::aggregator {

Status ExecuteStatement(const sql::ReplicationStatement& statement, const Request& request) {
  using enum sql::ReplicationStatement::Kind;
  Session& session = request.session;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&] {
    if (CheckPrivileges(session.account(), privilege::kSuper).ok()) return OkStatus();
    return CheckPrivileges(session.account(), statement.kind <= kShowReplicaStatus
                                                  ? privilege::kReplicationClient
                                                  : privilege::kSuper);
  }));
  switch (statement.kind) {
    case kShowBinaryLogStatus:
      return ShowBinaryLogStatus(request);
    case kShowBinaryLogs:
      return ShowBinaryLogs(request);
    default:
      return MakeUnsupportedError("replication from another server");
  }
}

}  // namespace twinleaf::aggregator
