#ifndef TWINLEAF_AGGREGATOR_REPLICATION_CHANNEL_RUNNER_H_
#define TWINLEAF_AGGREGATOR_REPLICATION_CHANNEL_RUNNER_H_

#include <cstdint>
#include <set>

#include "io/fiber.h"

namespace twinleaf::aggregator {

class SqlThread;

// Runs the started replication channels that the map assigns to one SQL thread. Two threads can run
// the same channel for a while: each transaction is applied once nevertheless.
class ChannelRunner {
 public:
  // `thread` must outlive this object.
  explicit ChannelRunner(SqlThread* thread);

 private:
  void StartAssignedChannels();

  SqlThread* thread_;
  // Of ReplicationChannel::run_id.
  std::set<uint64_t> assigned_ids_;
  std::set<uint64_t> running_ids_;
  io::Timer start_timer_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_REPLICATION_CHANNEL_RUNNER_H_
