#ifndef TWINLEAF_AGGREGATOR_SERVER_STATE_H_
#define TWINLEAF_AGGREGATOR_SERVER_STATE_H_

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>

#include "aggregator/accounts/connection_limiter.h"
#include "aggregator/aggregator_server.h"
#include "aggregator/diagnostics/latency_history.h"
#include "aggregator/metadata.h"
#include "aggregator/statistics.h"
#include "aggregator/table_statistics/statistics_cache.h"
#include "execution/sequences/sequence_cache.h"

namespace twinleaf::aggregator {

// What the SQL threads of one process share. Thread-safe once the runtime has started.
struct ServerState {
  explicit ServerState(const io::Clock* clock) : sequences(clock) {}

  ServerStatistics SumStatistics() const {
    ServerStatistics sum;
    for (const ThreadState& thread : threads) sum.Add(thread.statistics);
    return sum;
  }

  std::unique_ptr<PhaseHistograms> SumPhaseHistograms() const {
    auto sums = std::make_unique<PhaseHistograms>();
    for (const ThreadState& thread : threads) {
      for (size_t i = 0; i < sums->size(); ++i) (*sums)[i].Add(thread.phase_histograms[i]);
    }
    return sums;
  }

  struct alignas(128) ThreadState {
    ServerStatistics statistics;
    PhaseHistograms phase_histograms;
    // Includes the connections that are on their way to the thread.
    std::atomic<uint32_t> assigned_connection_count = 0;
  };

  ServerOptions options;
  MonotonicTime start_time;
  MetadataCache metadata;
  ConnectionLimiter connection_limiter;
  execution::SequenceCache sequences;
  TableStatisticsCache table_statistics;
  LatencyHistory latency_history;
  std::deque<ThreadState> threads;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SERVER_STATE_H_
