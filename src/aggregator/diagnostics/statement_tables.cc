#include "aggregator/diagnostics/statement_tables.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <utility>

#include "aggregator/diagnostics/table_values.h"
#include "base/errors.h"
#include "introspection/information_schema.h"

namespace twinleaf::aggregator {
namespace {

struct ShapeSummary {
  Duration GetMeanDuration() const {
    return totals.total_duration / std::max<int64_t>(totals.counts.execution_count, 1);
  }
  Duration GetQuantile(double fraction) const {
    return std::min(std::max(totals.durations.GetQuantile(fraction), totals.min_duration),
                    totals.max_duration);
  }

  std::string database;
  std::string text;
  std::string account;
  ExecutionTotals totals;
};

// Sums the shapes of all threads, and puts the one that took the most time first.
StatusOr<std::vector<ShapeSummary>> SummarizeShapes(Session& session, bool separates_accounts) {
  TL_ASSIGN_OR_RETURN(const std::vector<PeerReply> replies, CollectShapes(session));
  const MonotonicTime now = session.thread().GetTime();
  std::map<std::tuple<std::string, std::string, std::string>, ExecutionTotals> sums;
  for (const PeerReply& reply : replies) {
    for (const StatementShape& shape : reply.shapes()) {
      sums[{shape.database(), shape.text(), separates_accounts ? shape.account() : ""}].Add(
          ExecutionTotals::Decode(shape, now));
    }
    // It also yields, so that a large cluster's replies do not stall the thread.
    TL_RETURN_IF_ERROR(session.CheckInterrupt());
  }
  std::vector<ShapeSummary> summaries;
  for (auto& [key, totals] : sums) {
    const auto& [database, text, account] = key;
    summaries.push_back({database, text, account, std::move(totals)});
  }
  std::ranges::stable_sort(summaries, std::greater(), [](const ShapeSummary& summary) {
    return summary.totals.total_duration;
  });
  return summaries;
}

Value MakeMicroseconds(Duration duration) {
  return Value::Uint(duration / std::chrono::microseconds(1));
}

// As in MySQL, it wraps around after 213 days.
Value MakePicoseconds(Duration duration) {
  return Value::Uint(static_cast<uint64_t>(duration.count()) * 1000);
}

Value MakeDigest(std::string_view text) {
  if (text.empty()) return Value::Null();
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return Value::String(absl::BytesToHexString(digest));
}

}  // namespace

StatusOr<std::vector<PeerReply>> CollectShapes(Session& session) {
  TL_RETURN_IF_ERROR(session.ConfirmAccount());
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kProcess));
  PeerRequest request;
  request.set_kind(PeerRequest::LIST_STATEMENT_SHAPES);
  return AskAllThreads(request, session);
}

StatusOr<std::vector<Row>> ListStatementStatistics(Session& session) {
  constexpr size_t kAccountColumn = 10;
  TL_ASSIGN_OR_RETURN(const auto summaries, SummarizeShapes(session, /*separates_accounts=*/true));
  const MonotonicTime now = session.thread().GetTime();
  std::vector<Row> rows;
  for (const ShapeSummary& summary : summaries) {
    const ExecutionTotals& totals = summary.totals;
    const ExecutionCounts& counts = totals.counts;
    const uint64_t success_count =
        std::max<uint64_t>(counts.execution_count - counts.error_count, 1);
    Row row = {MakeOptionalString(summary.database),
               MakeOptionalString(summary.text),
               Value::Uint(counts.execution_count),
               Value::Uint(counts.error_count),
               Value::Uint(counts.sent_row_count + counts.affected_row_count),
               Value::Uint((counts.partition_count + success_count / 2) / success_count),
               MakeMicroseconds(totals.total_duration),
               MakeMicroseconds(summary.GetMeanDuration()),
               MakeMicroseconds(totals.max_duration),
               Value::Uint(counts.read_row_count),
               MakeOptionalString(summary.account),
               MakeMicroseconds(summary.GetQuantile(0.5)),
               MakeMicroseconds(summary.GetQuantile(0.95)),
               MakeMicroseconds(summary.GetQuantile(0.99)),
               FormatPastTime(session, now - totals.first_time),
               FormatPastTime(session, now - totals.last_time),
               Value::String(kPhaseNames[static_cast<size_t>(totals.times.FindLongestPhase())])};
    for (const Duration duration : totals.times.durations)
      row.push_back(MakeMicroseconds(duration));
    // Aggregators of release 0.4.1 report neither an account nor anything after it.
    if (totals.durations.counts().empty()) row.resize(kAccountColumn);
    rows.push_back(std::move(row));
  }
  return rows;
}

StatusOr<std::vector<Row>> ListDigestSummaries(Session& session) {
  // Monitoring agents select these columns, but nothing measures them.
  constexpr size_t kUnmeasuredColumnCount = 6;
  TL_ASSIGN_OR_RETURN(const auto summaries, SummarizeShapes(session, /*separates_accounts=*/false));
  const MonotonicTime now = session.thread().GetTime();
  std::vector<Row> rows;
  for (const ShapeSummary& summary : summaries) {
    const ExecutionTotals& totals = summary.totals;
    const ExecutionCounts& counts = totals.counts;
    Row row = {MakeOptionalString(summary.database),
               MakeDigest(summary.text),
               MakeOptionalString(summary.text),
               Value::Uint(counts.execution_count),
               MakePicoseconds(totals.total_duration),
               MakePicoseconds(totals.min_duration),
               MakePicoseconds(summary.GetMeanDuration()),
               MakePicoseconds(totals.max_duration),
               MakePicoseconds(totals.times[Phase::kLockWait]),
               Value::Uint(counts.error_count),
               Value::Uint(counts.warning_count),
               Value::Uint(counts.affected_row_count),
               Value::Uint(counts.sent_row_count),
               Value::Uint(counts.read_row_count),
               FormatPastTime(session, now - totals.first_time),
               FormatPastTime(session, now - totals.last_time),
               MakePicoseconds(summary.GetQuantile(0.95)),
               MakePicoseconds(summary.GetQuantile(0.99)),
               MakePicoseconds(summary.GetQuantile(0.999))};
    row.resize(row.size() + kUnmeasuredColumnCount, Value::Uint(0));
    rows.push_back(std::move(row));
  }
  return rows;
}

bool IsStatementStatisticsTable(const sql::TableName& table, const Session& session) {
  const catalog::TablePointer found = introspection::FindVirtualTable(
      table.database.empty() ? session.GetDatabase() : table.database, table.name);
  return found != nullptr && (found->name == "STATEMENT_STATISTICS" ||
                              found->name == "EVENTS_STATEMENTS_SUMMARY_BY_DIGEST");
}

Status ResetStatementStatistics(Session& session) {
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kProcess));
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kDrop));
  if (session.thread().GetClusterVersion() < cluster_version::kPeakLoad) {
    return MakeUnsupportedError("a reset of the statement statistics before FINALIZE UPGRADE");
  }
  PeerRequest request;
  request.set_kind(PeerRequest::RESET_STATEMENT_SHAPES);
  AskAllThreads(request, session);
  return OkStatus();
}

}  // namespace twinleaf::aggregator
