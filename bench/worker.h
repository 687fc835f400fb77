#ifndef TWINLEAF_BENCH_WORKER_H_
#define TWINLEAF_BENCH_WORKER_H_

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/status.h"
#include "bench/options.h"
#include "bench/statistics.h"
#include "bench/workload.h"

namespace twinleaf::bench {

// The memory that the parent and the worker processes of a run share.
struct SharedState {
  enum class Phase { kConnecting, kRunning, kStopping };
  struct Control {
    std::atomic<Phase> phase;
    std::atomic<uint32_t> connected_worker_count;
  };

  explicit SharedState(const Options& options)
      : counters(options.process_count),
        histories(std::min(Dataset(options.scale).customer_count(), kMaxHistoryCount)) {}

  SharedArray<Control> control{1};
  SharedArray<Counters> counters;
  SharedArray<CustomerHistory> histories;
};

// Runs one worker's share of the connections and of the rate while the phase is kRunning, and then
// saves its ledger. Blocks.
Status RunWorker(const Options& options, uint32_t worker_index, SharedState& shared);

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_WORKER_H_
