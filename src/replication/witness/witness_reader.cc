#include "replication/witness/witness_reader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "replication/pair/partition_message.h"

namespace twinleaf::replication {
namespace {

constexpr int kTimeoutSeconds = 2;
// While a run is being read: it can be one record of many megabytes, and delays later replies.
constexpr int kRunTimeoutSeconds = 10;

}  // namespace

std::optional<WitnessSummary> DecodeSummary(const wire::WitnessQueryReply& reply) {
  ByteReader reader(reply.summary());
  WitnessSummary summary{.state = ReadWitnessEntry(reader).state,
                         .is_verified = reply.is_verified()};
  while (!reader.empty()) summary.records.Add(ReadRecordRange(reader));
  return reader.ok() ? std::optional(std::move(summary)) : std::nullopt;
}

std::optional<RecordRun> DecodeRun(const wire::WitnessQueryReply& reply, LogPosition position) {
  ByteReader reader(reply.run());
  RecordRun run{ReadRecordRange(reader), std::string(reader.remaining())};
  Lsn next_lsn = run.range.first_lsn;
  for (; !reader.empty(); ++next_lsn) reader.ReadString();
  const bool is_valid =
      reader.ok() && next_lsn == run.range.last_lsn + 1 && run.range.Contains(position);
  return is_valid ? std::optional(std::move(run)) : std::nullopt;
}

WitnessReader::WitnessReader(const io::Environment& environment, rpc::Transport* transport)
    : environment_(environment), transport_(transport) {
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) {
    if (peer.shard == kWitnessShard) HandleLinkFailure(peer.node_id);
  });
}

void WitnessReader::QuerySummary(NodeId witness_id, WitnessLogId log_id, Epoch fence_epoch,
                                 SummaryCallback callback) {
  wire::WitnessQuery query;
  query.set_fence_epoch(fence_epoch);
  SendQuery(witness_id, log_id, std::move(query),
            [callback = std::move(callback)](const wire::WitnessQueryReply& reply) mutable {
              callback(DecodeSummary(reply));
            });
}

void WitnessReader::ReadRun(NodeId witness_id, WitnessLogId log_id, LogPosition position,
                            RunCallback callback) {
  wire::WitnessQuery query;
  EncodePosition(position, query.mutable_record_position());
  SendQuery(
      witness_id, log_id, std::move(query),
      [position, callback = std::move(callback)](const wire::WitnessQueryReply& reply) mutable {
        callback(DecodeRun(reply, position));
      });
}

void WitnessReader::SendQuery(NodeId witness_id, WitnessLogId log_id, wire::WitnessQuery query,
                              ReplyCallback callback) {
  const rpc::Endpoint endpoint{witness_id, kWitnessShard};
  const uint64_t id = (*environment_.random)();
  query.set_id(id);
  query.set_partition_id(log_id.partition);
  query.set_log_epoch(log_id.log_epoch);
  Call& call = calls_.try_emplace(id, environment_.loop).first->second;
  call.witness_id = witness_id;
  call.callback = std::move(callback);
  call.reads_run = query.has_record_position();
  StartTimer(id);
  transport_->Send(endpoint, rpc::Service::kWitness, [&](ByteWriter& writer) {
    writer.WriteFixed(WitnessMessageKind::kQuery);
    query.AppendToString(writer.output());
  });
}

void WitnessReader::StartTimer(uint64_t id) {
  calls_.at(id).timer.Start(std::chrono::seconds(1), [this, id] {
    Call& call = calls_.at(id);
    const bool is_reading = std::ranges::any_of(calls_, [&](const auto& entry) {
      return entry.second.witness_id == call.witness_id && entry.second.reads_run;
    });
    if (++call.silent_second_count < (is_reading ? kRunTimeoutSeconds : kTimeoutSeconds)) {
      return StartTimer(id);
    }
    // A new link is not delayed by TCP's backoff.
    transport_->CloseLink({call.witness_id, kWitnessShard});
    FinishCall(id, {});
  });
}

void WitnessReader::HandleReply(std::string_view payload) {
  wire::WitnessQueryReply reply;
  if (!ParsePayload(payload, &reply) || !calls_.contains(reply.id())) return;
  const NodeId witness_id = calls_.at(reply.id()).witness_id;
  for (auto& [id, call] : calls_) {
    if (call.witness_id == witness_id) call.silent_second_count = 0;
  }
  FinishCall(reply.id(), reply);
}

void WitnessReader::FinishCall(uint64_t id, const wire::WitnessQueryReply& reply) {
  if (const auto call = calls_.extract(id)) call.mapped().callback(reply);
}

void WitnessReader::HandleLinkFailure(NodeId witness_id) {
  std::vector<uint64_t> failed_ids;
  for (const auto& [id, call] : calls_) {
    if (call.witness_id == witness_id) failed_ids.push_back(id);
  }
  for (const uint64_t id : failed_ids) FinishCall(id, {});
}

}  // namespace twinleaf::replication
