#include "aggregator/diagnostics/slow_query_log.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <iterator>
#include <string>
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

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Omits the phases that are shorter than the printed precision.
std::string FormatPhaseFields(const PhaseTimes& times) {
  const auto longest = static_cast<size_t>(times.FindLongestPhase());
  std::string text = fmt::format("longest_phase={}", kPhaseNames[longest]);
  for (size_t i = 0; i < kPhaseCount; ++i) {
    if (times.durations[i] < std::chrono::microseconds(1)) continue;
    fmt::format_to(std::back_inserter(text), " {}_seconds={:.6f}", kPhaseNames[i],
                   ToSeconds(times.durations[i]));
  }
  return text;
}

std::string FormatTargetFields(const io::PhaseTimer::SlowestTarget& target,
                               const topology::ClusterMap& map) {
  const topology::Node* leaf = map.FindNode(target.leaf_id);
  if (leaf == nullptr) return "";
  std::string text = fmt::format(" slowest_leaf={:?}", leaf->name());
  if (!target.partition || *target.partition >= map.partition_count()) return text;
  text += fmt::format(" slowest_partition={}", *target.partition);
  for (const topology::Copy& copy : map.GetPartition(*target.partition).copies()) {
    const topology::Node* replica = map.FindNode(copy.node_id());
    if (replica != nullptr && replica != leaf && copy.in_sync()) {
      return text + fmt::format(" replica={:?}", replica->name());
    }
  }
  return text;
}

}  // namespace

void LogSlowStatement(const Session& session, const Shape* shape, const io::PhaseTimer& timer,
                      const Status& status, const ResultWriter& result) {
  if (!session.metadata().global_variables.settings().logs_slow_queries) return;
  const PhaseTimes times = timer.GetTimes(timer.GetTime());
  spdlog::warn(
      "slow query: seconds={:.6f} connection={} user={:?} db={:?} rows_sent={} rows_affected={} "
      "error={} {}{} statement={:?}",
      ToSeconds(times.GetTotal()), session.GetConnectionId(), session.GetUser(),
      session.selected_database(), result.row_count(), result.affected_row_count,
      status.ok() ? 0 : GetErrorCode(status).number, FormatPhaseFields(times),
      FormatTargetFields(timer.slowest_target, *session.thread().control().GetMap()),
      shape != nullptr ? std::string_view(shape->text) : GetFirstKeyword(session));
}

}  // namespace twinleaf::aggregator
