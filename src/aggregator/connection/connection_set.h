#ifndef TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_SET_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_SET_H_

#include <cstdint>
#include <map>
#include <memory>

#include "aggregator/connection/client_connection.h"
#include "aggregator/sql_thread.h"
#include "base/weak_pointer.h"

namespace twinleaf::aggregator {

// The client connections of one SQL thread. Used only on its loop.
class ConnectionSet {
 public:
  ConnectionSet(ServerState* server, size_t index, const SqlThreadResources& resources);

  io::EventLoop& loop() const { return *thread_.environment().loop; }

  // Serves `socket`, or tells it why not. The caller has counted it as assigned to this thread.
  void Accept(std::unique_ptr<io::Socket> socket, bool exceeds_limit);

  // As AggregatorServer::Drain(). No further connection may arrive.
  void Drain(Task callback);

 private:
  void StartConnection(std::unique_ptr<io::Socket> socket, bool exceeds_limit);
  uint32_t AllocateId(uint32_t ordinal);
  void Remove(uint32_t id);
  void FinishDrain();
  void CloseHoldersOfLostLocks();
  // FORCE can remove or revive rows of temporary tables, which its repair does not know.
  void DiscardTemporaryTablesAfterForce();
  void CloseProvisionalConnections();
  PeerReply HandlePeerRequest(const PeerRequest& request);

  size_t index_;
  SqlThread thread_;
  uint64_t accepted_count_ = 0;
  uint64_t loss_epoch_sum_ = topology::SumLossEpochs(thread_.control().GetMap()->state());
  std::map<uint32_t, std::unique_ptr<ClientConnection>> connections_;
  io::Timer tick_timer_;
  io::Timer drain_timer_;
  // The connections are from before the aggregator had an ordinal, so their ids are not unique.
  bool has_provisional_ids_ = false;
  bool is_draining_ = false;
  Task drain_callback_;
  CommandFibers fibers_;
  WeakPointerFactory<ConnectionSet> weak_factory_{this};
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_SET_H_
