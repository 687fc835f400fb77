#include "aggregator/statistics.h"

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::aggregator {

void DurationHistogram::Record(Duration duration) {
  size_t index = 0;
  while (index < kUpperBoundsMicroseconds.size() &&
         duration > std::chrono::microseconds(kUpperBoundsMicroseconds[index])) {
    ++index;
  }
  buckets[index].Add();
  total_nanoseconds.Add(duration.count());
}

void DurationHistogram::Add(const DurationHistogram& other) {
  total_nanoseconds.Add(other.total_nanoseconds.value());
  for (size_t i = 0; i < buckets.size(); ++i) buckets[i].Add(other.buckets[i].value());
}

uint64_t DurationHistogram::GetCount() const {
  uint64_t count = 0;
  for (const Counter& bucket : buckets) count += bucket.value();
  return count;
}

void PhaseHistogram::Bucket::Add(const Bucket& other) {
  count.Add(other.count.value());
  for (size_t i = 0; i < kPhaseCount; ++i) nanoseconds[i].Add(other.nanoseconds[i].value());
}

PhaseTimes PhaseHistogram::Bucket::GetTimes() const {
  PhaseTimes times;
  for (size_t i = 0; i < kPhaseCount; ++i) times.durations[i] = Duration(nanoseconds[i].value());
  return times;
}

void PhaseHistogram::Record(const PhaseTimes& times, Duration duration) {
  Bucket& bucket = buckets[LatencyHistogram::FindBucket(duration) / kBucketWidth];
  bucket.count.Add();
  for (size_t i = 0; i < kPhaseCount; ++i) bucket.nanoseconds[i].Add(times.durations[i].count());
}

void PhaseHistogram::Add(const PhaseHistogram& other) {
  for (size_t i = 0; i < buckets.size(); ++i) buckets[i].Add(other.buckets[i]);
}

PhaseHistogram::Bucket PhaseHistogram::SumBuckets() const {
  Bucket sum;
  for (const Bucket& bucket : buckets) sum.Add(bucket);
  return sum;
}

void ServerStatistics::RecordStatement(StatementClass statement_class, Duration duration,
                                       const Status& status) {
  statements[static_cast<size_t>(std::min(statement_class, StatementClass::kOther))].Record(
      duration);
  if (status.ok()) return;
  const ErrorCode code = GetErrorCode(status);
  if (code == errors::kRetryable) {
    retryable_error_count.Add();
  } else if (code == errors::kOutcomeUnknown) {
    unknown_outcome_count.Add();
  } else {
    other_error_count.Add();
  }
}

uint64_t ServerStatistics::GetStatementCount() const {
  uint64_t count = 0;
  for (const DurationHistogram& histogram : statements) count += histogram.GetCount();
  return count;
}

void ServerStatistics::Add(const ServerStatistics& other) {
  for (size_t i = 0; i < statements.size(); ++i) statements[i].Add(other.statements[i]);
  binary_log_lag.Add(other.binary_log_lag);
  binary_log_index_lag.Add(other.binary_log_index_lag);
  for (const auto member :
       {&ServerStatistics::retryable_error_count, &ServerStatistics::unknown_outcome_count,
        &ServerStatistics::other_error_count, &ServerStatistics::planned_statement_count,
        &ServerStatistics::open_connection_count, &ServerStatistics::accepted_connection_count,
        &ServerStatistics::refused_connection_count, &ServerStatistics::failed_login_count,
        &ServerStatistics::binary_log_reader_count, &ServerStatistics::standby_lag_microseconds}) {
    (this->*member).Add((other.*member).value());
  }
}

}  // namespace twinleaf::aggregator
