#include "aggregator/diagnostics/slow_query_log.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <string_view>

#include "aggregator/connection/result_writer.h"
#include "sql/lexer.h"

namespace twinleaf::aggregator {
namespace {

std::string_view GetFirstKeyword(const Session& session) {
  const sql::Token token =
      sql::Lexer(session.statement_text(), session.settings().dialect).ReadToken();
  return token.kind == sql::TokenKind::kWord ? token.text : "";
}

}  // namespace

void LogSlowStatement(const Session& session, const StatementShape* shape, Duration duration,
                      const Status& status, const ResultWriter& result) {
  if (!session.metadata().global_variables.settings().logs_slow_queries) return;
  spdlog::warn(
      "slow query: seconds={:.6f} connection={} user={:?} db={:?} rows_sent={} rows_affected={} "
      "error={} statement={:?}",
      std::chrono::duration<double>(duration).count(), session.GetConnectionId(), session.GetUser(),
      session.selected_database(), result.row_count(), result.affected_row_count,
      status.ok() ? 0 : GetErrorCode(status).number,
      shape != nullptr && !shape->text().empty() ? std::string_view(shape->text())
                                                 : GetFirstKeyword(session));
}

}  // namespace twinleaf::aggregator
