#include "aggregator/diagnostics/statement_statistics.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/lexer.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxShapeSize = 1024;

std::string FormatShape(std::string_view text, sql::Dialect dialect) {
  std::string shape;
  sql::Lexer lexer(text, dialect);
  const char* previous_end = nullptr;
  while (shape.size() < kMaxShapeSize) {
    const sql::Token token = lexer.ReadToken();
    if (token.kind == sql::TokenKind::kEnd || token.kind == sql::TokenKind::kInvalid) break;
    if (token.text == ";") break;
    if (!shape.empty() && token.text.data() != previous_end && token.text != "," &&
        token.text != ")" && !shape.ends_with('(')) {
      shape.push_back(' ');
    }
    previous_end = token.text == "," ? nullptr : token.text.data() + token.text.size();
    const bool is_literal = token.kind != sql::TokenKind::kWord &&
                            token.kind != sql::TokenKind::kIdentifier &&
                            token.kind != sql::TokenKind::kSymbol;
    shape.append(is_literal ? "?" : token.text.substr(0, kMaxShapeSize));
    if (shape.ends_with("(?, ?")) shape.replace(shape.size() - 4, 4, "...");
    if (shape.ends_with("(..., ?")) shape.resize(shape.size() - 3);
    if (shape.ends_with("(...), (...)")) shape.resize(shape.size() - 7);
  }
  return shape;
}

}  // namespace

Shape::Shape(std::string_view database_name, std::string_view statement, sql::Dialect dialect)
    : database(database_name),
      text(FormatShape(statement, dialect)),
      hash(XXH3_64bits_withSeed(text.data(), text.size(),
                                XXH3_64bits(database.data(), database.size()))) {}

ExecutionCounts& ExecutionCounts::operator+=(const ExecutionCounts& other) {
  execution_count += other.execution_count;
  error_count += other.error_count;
  warning_count += other.warning_count;
  sent_row_count += other.sent_row_count;
  affected_row_count += other.affected_row_count;
  read_row_count += other.read_row_count;
  partition_count += other.partition_count;
  return *this;
}

ExecutionTotals ExecutionTotals::Decode(const StatementShape& message, MonotonicTime now) {
  ExecutionTotals totals{
      .counts = {.execution_count = message.execution_count(),
                 .error_count = message.error_count(),
                 .warning_count = message.warning_count(),
                 .sent_row_count = message.row_count() - message.affected_row_count(),
                 .affected_row_count = message.affected_row_count(),
                 .read_row_count = message.read_row_count(),
                 .partition_count = message.partition_count()},
      .total_duration = Duration(message.total_nanoseconds()),
      .min_duration = Duration(message.min_nanoseconds()),
      .max_duration = Duration(message.max_nanoseconds()),
      .first_time = now - Duration(message.first_age_nanoseconds()),
      .last_time = now - Duration(message.last_age_nanoseconds())};
  for (int i = 0; i < std::min<int>(message.phase_nanoseconds_size(), kPhaseCount); ++i) {
    totals.times.durations[i] = Duration(message.phase_nanoseconds(i));
  }
  totals.durations.AddCounts(
      message.first_bucket(),
      {message.bucket_counts().data(), static_cast<size_t>(message.bucket_counts_size())});
  return totals;
}

void ExecutionTotals::Encode(MonotonicTime now, StatementShape& message) const {
  message.set_execution_count(counts.execution_count);
  message.set_error_count(counts.error_count);
  message.set_warning_count(counts.warning_count);
  message.set_row_count(counts.sent_row_count + counts.affected_row_count);
  message.set_affected_row_count(counts.affected_row_count);
  message.set_read_row_count(counts.read_row_count);
  message.set_partition_count(counts.partition_count);
  message.set_total_nanoseconds(total_duration.count());
  message.set_min_nanoseconds(min_duration.count());
  message.set_max_nanoseconds(max_duration.count());
  message.set_first_age_nanoseconds((now - first_time).count());
  message.set_last_age_nanoseconds((now - last_time).count());
  for (const Duration duration : times.durations) message.add_phase_nanoseconds(duration.count());
  message.set_first_bucket(durations.first_bucket());
  message.mutable_bucket_counts()->Add(durations.counts().begin(), durations.counts().end());
}

void ExecutionTotals::Add(const ExecutionTotals& other) {
  counts += other.counts;
  total_duration += other.total_duration;
  min_duration = std::min(min_duration, other.min_duration);
  max_duration = std::max(max_duration, other.max_duration);
  times += other.times;
  durations.AddCounts(other.durations.first_bucket(), other.durations.counts());
  first_time = std::min(first_time, other.first_time);
  last_time = std::max(last_time, other.last_time);
}

void StatementStatistics::RecordExecution(const ShapePointer& shape, std::string_view account,
                                          uint64_t account_hash, const ExecutionCounts& counts,
                                          bool is_fan_out, const PhaseTimes& times,
                                          MonotonicTime end_time) {
  const uint64_t key = shape->hash ^ account_hash;
  auto found = entries_.find(key);
  if (found == entries_.end()) [[unlikely]] {
    if (entries_.size() >= kMaxRowCount) EvictEntries();
    found =
        entries_.emplace(key, std::make_unique<Entry>(Entry{shape, std::string(account)})).first;
    found->second->totals.first_time = end_time;
  }
  Entry& entry = *found->second;
  if (entry.shape != shape) [[unlikely]] {
    if (entry.shape->fan_out_advice.cause != shape->fan_out_advice.cause) {
      entry.fan_out_count = entry.fan_out_partition_count = 0;
    }
    entry.shape = shape;
  }
  if (is_fan_out) {
    ++entry.fan_out_count;
    entry.fan_out_partition_count += counts.partition_count;
  }
  const Duration duration = times.GetTotal();
  entry.recent_duration += duration;
  ExecutionTotals& totals = entry.totals;
  totals.counts += counts;
  totals.total_duration += duration;
  totals.min_duration = std::min(totals.min_duration, duration);
  totals.max_duration = std::max(totals.max_duration, duration);
  totals.times += times;
  totals.durations.Record(duration);
  totals.last_time = end_time;
}

void StatementStatistics::RecordVictim(DeadlockVictim victim) {
  if (victims_.size() == kMaxVictimCount) victims_.pop_front();
  victims_.push_back(std::move(victim));
}

void StatementStatistics::Reset() {
  entries_.clear();
  evicted_totals_ = {};
}

void StatementStatistics::ListShapes(MonotonicTime now, PeerReply& reply) const {
  // The order of a hash table differs between runs.
  std::vector<std::pair<uint64_t, const Entry*>> ordered_entries;
  for (const auto& [key, entry] : entries_) ordered_entries.emplace_back(key, entry.get());
  std::ranges::sort(ordered_entries);
  for (const auto& [key, entry] : ordered_entries) {
    const Shape& shape = *entry->shape;
    StatementShape& message = *reply.add_shapes();
    message.set_database(shape.database);
    message.set_text(shape.text);
    message.set_account(entry->account);
    message.set_catalog_version(shape.catalog_version);
    entry->totals.Encode(now, message);
    if (shape.fan_out_advice.cause.empty()) continue;
    StatementShape::FanOut& fan_out = *message.mutable_fan_out();
    fan_out.set_cause(shape.fan_out_advice.cause);
    fan_out.set_suggested_ddl(shape.fan_out_advice.suggested_ddl);
    fan_out.set_execution_count(entry->fan_out_count);
    fan_out.set_partition_count(entry->fan_out_partition_count);
  }
  if (evicted_totals_.counts.execution_count != 0) evicted_totals_.Encode(now, *reply.add_shapes());
}

void StatementStatistics::ListVictims(PeerReply& reply) const {
  reply.mutable_deadlock_victims()->Add(victims_.begin(), victims_.end());
}

void StatementStatistics::EvictEntries() {
  std::vector<std::pair<Duration, uint64_t>> candidates;
  for (const auto& [key, entry] : entries_) {
    candidates.emplace_back(entry->recent_duration, key);
    entry->recent_duration -= entry->recent_duration / 10;
  }
  const auto end = candidates.begin() + kMaxRowCount / 10;
  std::ranges::nth_element(candidates, end);
  for (const auto& [duration, key] : std::span(candidates.begin(), end)) {
    evicted_totals_.Add(entries_.extract(key).mapped()->totals);
  }
}

}  // namespace twinleaf::aggregator
