#ifndef TWINLEAF_BINLOG_INDEXER_H_
#define TWINLEAF_BINLOG_INDEXER_H_

#include <cstdint>
#include <functional>
#include <set>

#include "binlog/stream.h"
#include "io/fiber.h"
#include "io/long_work.h"

namespace twinleaf::binlog {

// Reads the streams that the map assigns to one SQL thread, stores the starts of their files, and
// purges the expired ones. Two threads that index the same stream for a while store equivalent
// entries, and readers are correct without any.
class Indexer {
 public:
  struct Callbacks {
    std::function<Duration()> get_retention_period;
    // Gets the delay of the indexing, whenever that has read transactions.
    std::function<void(Duration)> record_lag;
  };

  // The arguments must outlive this object.
  Indexer(const ddl::Resources& resources, LeafClient& leaves, io::LongWorkScheduler& scheduler,
          Callbacks callbacks);

 private:
  void StartAssignedStreams();
  void IndexStreamWithRetries(uint32_t stream_index);
  Status IndexStream(const Stream& stream);

  const ddl::Resources& resources_;
  LeafClient& leaves_;
  io::LongWorkScheduler& scheduler_;
  const Callbacks callbacks_;
  std::set<uint32_t> assigned_indexes_;
  std::set<uint32_t> running_indexes_;
  io::Timer start_timer_{resources_.environment.loop};
  io::FiberGroup fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_INDEXER_H_
