#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_READER_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_READER_H_

#include <absl/functional/any_invocable.h>

#include <map>
#include <optional>

#include "io/environment.h"
#include "replication/messages.pb.h"
#include "replication/witness/witness_protocol.h"
#include "rpc/transport.h"

namespace twinleaf::replication {

// What a witness has of one partition.
struct WitnessSummary {
  WitnessState state;
  RecordRangeSet records;
  bool is_verified = false;  // See wire::WitnessQueryReply.
};

// These return nothing for a malformed reply. The run must have the record at `position`.
std::optional<WitnessSummary> DecodeSummary(const wire::WitnessQueryReply& reply);
std::optional<RecordRun> DecodeRun(const wire::WitnessQueryReply& reply, LogPosition position);

// Sends one shard's queries to witnesses. Each callback runs once, in a later task, and gets
// nothing if the witness fails, times out or lacks the record.
class WitnessReader {
 public:
  using SummaryCallback = absl::AnyInvocable<void(std::optional<WitnessSummary>)>;
  using RunCallback = absl::AnyInvocable<void(std::optional<RecordRun>)>;

  WitnessReader(const io::Environment& environment, rpc::Transport* transport);
  WitnessReader(const WitnessReader&) = delete;
  WitnessReader& operator=(const WitnessReader&) = delete;

  // The summary covers all that the witness will ever acknowledge to epochs before `fence_epoch`.
  void QuerySummary(NodeId witness_id, WitnessLogId log_id, Epoch fence_epoch,
                    SummaryCallback callback);

  // The run has the record at `position`, and one well-formed batch for each of its records.
  void ReadRun(NodeId witness_id, WitnessLogId log_id, LogPosition position, RunCallback callback);

  // Takes the rest of a message of the kind kQueryReply.
  void HandleReply(std::string_view payload);

 private:
  using ReplyCallback = absl::AnyInvocable<void(const wire::WitnessQueryReply&)>;

  struct Call {
    explicit Call(io::EventLoop* loop) : timer(loop) {}

    NodeId witness_id = 0;
    bool reads_run = false;
    int silent_second_count = 0;  // Since the query or the witness's last reply.
    ReplyCallback callback;       // A failure is an empty reply.
    io::Timer timer;
  };

  void SendQuery(NodeId witness_id, WitnessLogId log_id, wire::WitnessQuery query,
                 ReplyCallback callback);
  void StartTimer(uint64_t id);
  void FinishCall(uint64_t id, const wire::WitnessQueryReply& reply);
  void HandleLinkFailure(NodeId witness_id);

  const io::Environment environment_;
  rpc::Transport* transport_;
  std::map<uint64_t, Call> calls_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_READER_H_
