#ifndef TWINLEAF_REPLICATION_PAIR_PEER_H_
#define TWINLEAF_REPLICATION_PAIR_PEER_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "io/environment.h"
#include "replication/pair/admission_backoff.h"
#include "replication/pair/partition_message.h"
#include "rpc/transport.h"
#include "storage/log/log_writer.h"
#include "storage/row_store.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// Another leaf shard with which this one shares partitions. All sections of a loop iteration go to
// it in one message.
//
// Leases cost nothing per partition. Every message carries its send time and echoes the last send
// time that its sender has received. The echo grants a lease, from the echoed time, for each
// session that is open on the sender. Links are ordered, so the kClose of a session arrives before
// any echo that does not cover it.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  using PartitionMessageHandler = absl::FunctionRef<void(const PartitionMessage&)>;

  Peer(const io::Environment& environment, rpc::Transport* transport,
       topology::ControlClient* control, const storage::RowStore* store, rpc::Endpoint endpoint);

  rpc::Endpoint endpoint() const { return endpoint_; }
  // The boot that sent the latest message.
  BootId boot_id() const { return boot_id_; }
  // The version of the peer's cluster map when it sent the latest message.
  uint64_t map_version() const { return map_version_; }

  // The end of the lease that this shard holds for its open sessions.
  MonotonicTime lease_expiry() const { return lease_expiry_; }
  // No lease that this shard has granted to the peer lasts beyond this time.
  MonotonicTime grant_expiry() const { return grant_expiry_; }

  AdmissionBackoff& admission_backoff() { return admission_backoff_; }

  bool IsUnresponsive() const;

  // Returns whether the peer's row store is stalled, unless that has lasted so long that fewer
  // writes would not end it.
  bool IsWriteStalled() const;

  void Send(const PartitionMessage& section);

  // Adds `section` to the next message. SendQueuedMessages() causes that message at the latest, or
  // the next heartbeat if `urgency` is kLazy.
  void Queue(const PartitionMessage& section, storage::LogWriter::Urgency urgency);
  void SendQueuedMessages();

  // Passes the sections of `message` to `handler`, then takes the lease that `message` grants.
  void HandleMessage(const rpc::Message& message, PartitionMessageHandler handler);
  void HandleLinkFailure();

  // Sends a heartbeat, and reports the peer to the master if it is silent.
  void HandleTick();

 private:
  void ScheduleFlush();
  void Flush();

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  const storage::RowStore* store_;
  const rpc::Endpoint endpoint_;

  BootId boot_id_ = 0;
  uint64_t map_version_ = 0;
  int64_t received_send_time_ = 0;  // On the clock of the boot `boot_id_`.
  MonotonicTime lease_expiry_ = MonotonicTime::min();
  MonotonicTime grant_expiry_ = MonotonicTime::min();
  int silent_tick_count_ = 0;
  std::optional<MonotonicTime> write_stall_start_time_;
  AdmissionBackoff admission_backoff_;

  std::string output_;
  bool has_immediate_output_ = false;
  bool is_flush_scheduled_ = false;
};

// The peers that some partition refers to. A peer ends with its last reference.
class PeerTable {
 public:
  PeerTable(const io::Environment& environment, rpc::Transport* transport,
            topology::ControlClient* control, const storage::RowStore* store)
      : environment_(environment), transport_(transport), control_(control), store_(store) {}

  std::shared_ptr<Peer> GetOrCreate(rpc::Endpoint endpoint);

  // Returns null if no partition refers to `endpoint`.
  std::shared_ptr<Peer> Find(rpc::Endpoint endpoint) const;

  void SendQueuedMessages();
  void HandleTick();

  bool IsAnyWriteStalled() const;

 private:
  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  const storage::RowStore* store_;
  std::map<rpc::Endpoint, std::weak_ptr<Peer>> peers_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_PEER_H_
