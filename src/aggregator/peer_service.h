#ifndef TWINLEAF_AGGREGATOR_PEER_SERVICE_H_
#define TWINLEAF_AGGREGATOR_PEER_SERVICE_H_

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "aggregator/aggregator_server.h"
#include "aggregator/peer_messages.pb.h"
#include "io/fiber.h"
#include "topology/lock_report.pb.h"

namespace twinleaf::aggregator {

// Requests between the SQL threads of all aggregators. One instance per thread.
class PeerService {
 public:
  using RequestHandler = absl::AnyInvocable<PeerReply(const PeerRequest&)>;

  struct Replies {
    std::vector<PeerReply> replies;
    // Whether every thread that was asked has answered, from the boot that the map names. Another
    // boot can have more threads, and knows nothing of its predecessor's requests.
    bool is_complete = false;
  };

  PeerService(const SqlThreadResources& resources, RequestHandler handler);

  // Asks every thread of the aggregator with `ordinal`, or of all that are up, and waits briefly.
  // Must be called on a fiber.
  Replies Broadcast(const PeerRequest& request, std::optional<uint32_t> ordinal = std::nullopt);

  struct LockReports {
    std::vector<topology::LockReport> reports;
    bool is_complete = false;
  };

  // Like Broadcast(), for every shard of the leaves that are up.
  LockReports QueryLeafLocks(topology::LockQuery query);

 private:
  struct PendingRequest {
    std::set<rpc::Endpoint> unanswered;
    topology::ClusterMapPointer map;
    bool has_unknown_boot = false;
    std::vector<PeerReply> replies;
    io::FiberEvent event;
    std::vector<topology::LockReport> lock_reports;
  };

  void HandleMessage(const rpc::Message& message);
  void HandleLockReport(const rpc::Message& message);
  void WaitForReplies(PendingRequest& pending) const;

  SqlThreadResources resources_;
  RequestHandler handler_;
  uint64_t next_request_id_;
  std::map<uint64_t, PendingRequest> pending_requests_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PEER_SERVICE_H_
