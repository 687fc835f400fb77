#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_SERVER_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_SERVER_H_

#include <memory>
#include <string>
#include <vector>

#include "io/environment.h"
#include "replication/witness/witness_store.h"
#include "rpc/messenger.h"

namespace twinleaf::replication {

// A node's role as a witness of other leaves' partitions. It has a loop of its own, so neither
// statements nor heartbeats wait for it or delay it. Requests that arrive during a write share the
// next one. A failed write terminates the node.
class WitnessServer {
 public:
  // Adds a loop to `runtime` and the shard kWitnessShard to `messenger`, and keeps its files under
  // `data_directory`. Blocks, so call it before the runtime starts.
  static StatusOr<std::unique_ptr<WitnessServer>> Open(io::Runtime& runtime,
                                                       rpc::Messenger& messenger,
                                                       const std::string& data_directory);

 private:
  struct Reply {
    rpc::Endpoint receiver;
    std::string payload;
  };

  WitnessServer(const io::Environment& environment, rpc::Transport* transport)
      : environment_(environment), transport_(transport) {}

  void HandleRequest(const rpc::Message& message);
  void ScheduleCommit();
  void StartCommit();
  void FinishCommit(const Status& status);

  const io::Environment environment_;
  rpc::Transport* transport_;
  WitnessStore store_;
  bool is_committing_ = false;
  std::vector<Reply> committing_replies_;
  std::vector<Reply> waiting_replies_;  // For the next commit.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_SERVER_H_
