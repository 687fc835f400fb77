#include "aggregator/replication/internal_session.h"

#include "aggregator/statements/dispatch.h"

namespace twinleaf::aggregator {

InternalSession::InternalSession(SqlThread* thread, Identity identity)
    : session_(thread, std::move(identity)) {
  session_.variables() = {};
}

StatusOr<uint64_t> InternalSession::Execute(std::string_view statement) {
  ResultWriter result(/*channel=*/nullptr, &session_.thread().long_work(), 0, {});
  Row literals;
  session_.BeginStatement();
  const Status status =
      ExecuteText(&statement, /*allows_multiple=*/false, session_, result, literals);
  session_.EndStatement(status, result);
  session_.TakeStateChanges();
  TL_RETURN_IF_ERROR(status);
  return result.affected_row_count;
}

StatusOr<std::string> InternalSession::QueryText(std::string_view query) {
  TL_RETURN_IF_ERROR(
      Execute(fmt::format("SET @result = CONCAT(IFNULL(({}), ''))", query)).status());
  return std::string(session_.GetUserVariable("result").GetString());
}

}  // namespace twinleaf::aggregator
