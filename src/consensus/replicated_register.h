#ifndef TWINLEAF_CONSENSUS_REPLICATED_REGISTER_H_
#define TWINLEAF_CONSENSUS_REPLICATED_REGISTER_H_

#include <memory>
#include <string>

#include "base/identifiers.h"
#include "base/status.h"
#include "base/task.h"
#include "consensus/acceptor.h"
#include "consensus/election.h"
#include "consensus/leader.h"
#include "io/environment.h"
#include "rpc/transport.h"

namespace twinleaf::consensus {

// One node's part of a Paxos register with a stable leader and a changing voter set. The payload
// is opaque. It handles rpc::Service::kConsensus and is used only on the transport's loop.
// models/election.pml is a model of the protocol.
class ReplicatedRegister {
 public:
  // Writes the file of a new register whose only voter is `node_id`, with `payload` at index 1.
  static Status Initialize(io::Disk& disk, const std::string& path, NodeId node_id,
                           std::string payload);

  // `leadership_changed` runs after leader() has changed. Blocks.
  static StatusOr<std::unique_ptr<ReplicatedRegister>> Open(const io::Environment& environment,
                                                            rpc::Transport* transport,
                                                            const std::string& path,
                                                            Task leadership_changed);

  // Starts an election, which replaces a running one, on a node that does not lead. `callback` runs
  // when leader() is set or the attempt has failed. Election explains `committed`.
  void StartElection(ElectionMode mode, Value committed, StatusCallback callback);

  // Ends this node's election or leadership.
  void StepDown();

  // Returns null unless this node has committed a value in its own term and has not been deposed.
  Leader* leader() const { return is_established_ ? leader_.get() : nullptr; }
  const Acceptor& acceptor() const { return acceptor_; }
  bool is_electing() const { return static_cast<bool>(election_callback_); }

 private:
  ReplicatedRegister(const io::Environment& environment, rpc::Transport* transport,
                     const std::string& path, AcceptorState state, Task leadership_changed);

  void HandleMessage(const rpc::Message& message);
  void HandleElectionResult(StatusOr<Value> adopted);

  io::Environment environment_;
  rpc::Transport* transport_;
  Task leadership_changed_;
  Acceptor acceptor_;
  std::unique_ptr<Election> election_;
  StatusCallback election_callback_;
  std::unique_ptr<Leader> leader_;
  bool is_established_ = false;
};

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_REPLICATED_REGISTER_H_
