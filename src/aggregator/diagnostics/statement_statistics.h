#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_STATEMENT_STATISTICS_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_STATEMENT_STATISTICS_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "aggregator/diagnostics/latency_histogram.h"
#include "aggregator/peer_messages.pb.h"
#include "base/phase_times.h"
#include "planner/fan_out_advice.h"
#include "sql/dialect.h"

namespace twinleaf::aggregator {

// What the statements have in common that differ only in their literals. Plans hold it.
struct Shape {
  // Replaces the literals of `statement` with `?`, and drops its comments and all but the first
  // element of its literal lists.
  Shape(std::string_view database_name, std::string_view statement, sql::Dialect dialect);

  std::string database;
  std::string text;
  uint64_t hash = 0;  // Of the two.
  // These describe the plan.
  planner::FanOutAdvice fan_out_advice;
  uint64_t catalog_version = 0;
};

using ShapePointer = std::shared_ptr<const Shape>;

// The counts of one execution, or their sums.
struct ExecutionCounts {
  ExecutionCounts& operator+=(const ExecutionCounts& other);

  uint64_t execution_count = 0;
  uint64_t error_count = 0;
  uint64_t warning_count = 0;
  uint64_t sent_row_count = 0;
  uint64_t affected_row_count = 0;
  uint64_t read_row_count = 0;
  uint64_t partition_count = 0;
};

// The executions of one shape by one account, or of several.
struct ExecutionTotals {
  // `now` is the time of `message` on this node.
  static ExecutionTotals Decode(const StatementShape& message, MonotonicTime now);
  void Encode(MonotonicTime now, StatementShape& message) const;

  void Add(const ExecutionTotals& other);

  ExecutionCounts counts;
  Duration total_duration{};
  Duration min_duration = Duration::max();
  Duration max_duration{};
  // These omit the executions on aggregators of release 0.4.1.
  PhaseTimes times;
  LatencyHistogram durations;
  MonotonicTime first_time = MonotonicTime::max();
  MonotonicTime last_time = MonotonicTime::min();
};

// The totals of one SQL thread by shape and account, and its recent victims of deadlocks.
//
// When the table is full, it evicts the tenth of its rows that have recently taken the least time,
// and adds them to one row without a shape. So no execution is lost from the sums.
class StatementStatistics {
 public:
  static constexpr size_t kMaxRowCount = 1000;
  static constexpr size_t kMaxVictimCount = 100;

  // `account_hash` identifies `account`. With `is_fan_out`, the execution has reached all
  // partitions.
  void RecordExecution(const ShapePointer& shape, std::string_view account, uint64_t account_hash,
                       const ExecutionCounts& counts, bool is_fan_out, const PhaseTimes& times,
                       MonotonicTime end_time);
  void RecordVictim(DeadlockVictim victim);

  // Forgets the executions.
  void Reset();

  void ListShapes(MonotonicTime now, PeerReply& reply) const;
  void ListVictims(PeerReply& reply) const;

 private:
  struct Entry {
    ShapePointer shape;  // Of the latest plan.
    std::string account;
    ExecutionTotals totals;
    // The fan-outs since their cause last changed.
    uint64_t fan_out_count = 0;
    uint64_t fan_out_partition_count = 0;
    Duration recent_duration{};  // Like the total, but it decays at each eviction.
  };

  void EvictEntries();

  absl::flat_hash_map<uint64_t, std::unique_ptr<Entry>> entries_;  // By both hashes.
  ExecutionTotals evicted_totals_;
  std::deque<DeadlockVictim> victims_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_STATEMENT_STATISTICS_H_
