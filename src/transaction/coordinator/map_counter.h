#ifndef TWINLEAF_TRANSACTION_COORDINATOR_MAP_COUNTER_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_MAP_COUNTER_H_

#include <cstdint>
#include <string>

#include "base/status.h"
#include "io/clock.h"
#include "topology/control_client.h"

namespace twinleaf::transaction {

// One operation on a counter of the cluster map: see access::DataClient::RaiseMapCounter(). Its
// functions must be called on a fiber. They outlast an election, and then fail with
// errors::kRetryable.
//
// A raise returns once a majority of the voters has published it. So a read needs the master or
// any majority of the voters.
class MapCounter {
 public:
  MapCounter(const io::Clock* clock, topology::ControlClient* control, uint32_t id);

  StatusOr<uint64_t> Read();
  Status Raise(uint64_t value);
  // Returns the value in the map that this node has.
  StatusOr<uint64_t> GetLocalValue() const;

 private:
  Status SynchronizeMap();
  // Returns the argument of the callback of ControlClient::FetchMapFromPeers().
  uint64_t PollVoters();
  Status WaitBeforeRetry() const;

  const io::Clock* clock_;
  topology::ControlClient* control_;
  const std::string key_;
  const MonotonicTime deadline_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_MAP_COUNTER_H_
