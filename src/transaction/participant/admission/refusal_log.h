#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_REFUSAL_LOG_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_REFUSAL_LOG_H_

#include <array>
#include <cstddef>
#include <cstdint>

#include "topology/cluster_status.pb.h"

namespace twinleaf::transaction {

enum class RefusalCause : uint8_t {
  kQueueingDelay,
  kLockQueue,
  kWriteStall,
  kWaitingWrites,
  kWaitingReads,
  kScans,
};

// Counts the requests that a shard refuses for lack of capacity, and logs when the refusals of each
// cause start and end.
class RefusalLog {
 public:
  static constexpr size_t kCauseCount = static_cast<size_t>(RefusalCause::kScans) + 1;

  void AddRefusals(RefusalCause cause, uint64_t count = 1);

  // Returns whether further ticks are needed.
  bool Tick();

  void FillLoad(topology::RequestLoad& load) const;

 private:
  struct CauseState {
    uint64_t total_count = 0;
    uint64_t recent_count = 0;  // Since the logged start, or zero.
    int quiet_tick_count = 0;
  };

  std::array<CauseState, kCauseCount> causes_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_REFUSAL_LOG_H_
