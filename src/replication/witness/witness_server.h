#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_SERVER_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_SERVER_H_

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "replication/witness/record_backfill.h"
#include "replication/witness/record_store.h"
#include "replication/witness/witness_options.h"
#include "replication/witness/witness_reader.h"
#include "replication/witness/witness_store.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// A node's role as a witness of other leaves' partitions, and as a voter that grants their leases.
// It has a loop of its own, so neither statements nor heartbeats wait for it or delay it. Requests
// that arrive during a write share the next one. A failed write of positions terminates the node.
class WitnessServer {
 public:
  // `transport` is that of the shard kWitnessShard, and `control` belongs to the same loop. The
  // files are under `data_directory`. Blocks, so call it before the runtime starts.
  static StatusOr<std::unique_ptr<WitnessServer>> Open(const io::Environment& environment,
                                                       rpc::Transport* transport,
                                                       topology::ControlClient* control,
                                                       const std::string& data_directory,
                                                       const WitnessOptions& options);

 private:
  // What this boot has heard from the primaries of a partition.
  struct Session {
    // The end of a current primary's log when it first reached this boot.
    std::optional<LogPosition> verification_position;
    bool is_verified = false;
    // The end of the records that were last accepted for the log of `log_epoch`.
    Epoch log_epoch = 0;
    LogPosition record_end;
  };

  WitnessServer(const io::Environment& environment, rpc::Transport* transport,
                topology::ControlClient* control, const std::string& directory,
                const WitnessOptions& options);

  void HandleMessage(const rpc::Message& message);
  void HandleUpdates(const rpc::Message& message, ByteReader& reader);
  WitnessAnswer ApplyUpdate(const WitnessUpdate& update);
  void GrantLeases(const rpc::Message& message, ByteReader& reader);
  bool IsFenced(PartitionId id, Epoch epoch) const;
  bool IsEpochCurrent(PartitionId id, Epoch epoch) const;
  void SendSummary(rpc::Endpoint receiver, const wire::WitnessQuery& query);
  void SendRun(rpc::Endpoint receiver, const wire::WitnessQuery& query);
  void SendQueryReply(rpc::Endpoint receiver, const wire::WitnessQueryReply& reply);
  void HandleTick();

  // Runs `callback` once all changes so far are durable, or with an error if records were lost.
  void CommitChanges(StatusCallback callback);
  void ScheduleCommit();
  void StartCommit();
  void FinishWrite(const Status& status);

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  WitnessStore states_;
  RecordStore records_;
  WitnessReader reader_;
  RecordBackfill backfill_;
  // The result of ControlClient::QueryEpochs().
  std::optional<std::vector<Epoch>> epochs_at_boot_;
  absl::flat_hash_map<PartitionId, Session> sessions_;
  io::Timer tick_timer_;

  bool is_committing_ = false;
  int pending_write_count_ = 0;
  Status commit_status_;
  std::vector<StatusCallback> committing_callbacks_;
  std::vector<StatusCallback> waiting_callbacks_;  // For the next commit.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_SERVER_H_
