#ifndef TWINLEAF_BINLOG_LEAF_CLIENT_H_
#define TWINLEAF_BINLOG_LEAF_CLIENT_H_

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "binlog/stream.h"
#include "io/fiber.h"
#include "rpc/transport.h"
#include "topology/change_log.pb.h"

namespace twinleaf::binlog {

// One SQL thread's end of rpc::Service::kChangeLog.
class LeafClient {
 public:
  // One request. Destroying it discards the reply. It has no timeout.
  class Call {
   public:
    // Sends `request`, and notifies `event` when the call has finished.
    Call(LeafClient* client, rpc::Endpoint receiver, topology::ChangeLogRequest request,
         io::FiberEvent* event);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() { client_->calls_.erase(id_); }

    bool is_finished() const { return is_finished_; }
    // Empty after a link failure.
    std::optional<topology::ChangeLogReply>& reply() { return reply_; }

   private:
    friend class LeafClient;

    void Finish();

    LeafClient* client_;
    const uint64_t id_;
    const rpc::Endpoint receiver_;
    io::FiberEvent* event_;
    bool is_finished_ = false;
    std::optional<topology::ChangeLogReply> reply_;
  };

  // `transport` must outlive this object.
  explicit LeafClient(rpc::Transport* transport);

 private:
  rpc::Transport* transport_;
  uint64_t last_request_id_;
  std::map<uint64_t, Call*> calls_;
};

// Returns a timestamp at or above all commits that `partitions` have acknowledged. It waits until
// each has a primary that knows `min_catalog_version`.
StatusOr<Timestamp> ReadLeafClocks(const ReaderContext& context,
                                   std::span<const PartitionId> partitions,
                                   uint64_t min_catalog_version = 0);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_LEAF_CLIENT_H_
