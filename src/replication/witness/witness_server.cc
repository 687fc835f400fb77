#include "replication/witness/witness_server.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "replication/pair/partition_message.h"

namespace twinleaf::replication {
namespace {

// Takes the send time from `reader`, which reads `request`.
void WriteReplyHeader(WitnessMessageKind kind, const rpc::Message& request, ByteReader& reader,
                      ByteWriter& writer) {
  writer.WriteFixed(kind);
  writer.WriteFixed(request.sender_boot_id);
  writer.WriteFixed(reader.ReadFixed<int64_t>());
}

}  // namespace

WitnessServer::WitnessServer(const io::Environment& environment, rpc::Transport* transport,
                             topology::ControlClient* control, const std::string& directory,
                             const WitnessOptions& options)
    : environment_(environment),
      transport_(transport),
      control_(control),
      // After a loss, this witness no longer has all records that it has acknowledged.
      records_(environment, directory, options,
               [this](WitnessLogId log_id) { sessions_.erase(log_id.partition); }),
      reader_(environment, transport),
      backfill_(control, &reader_, &states_, &records_,
                [this](StatusCallback callback) { CommitChanges(std::move(callback)); }),
      tick_timer_(environment.loop) {}

StatusOr<std::unique_ptr<WitnessServer>> WitnessServer::Open(const io::Environment& environment,
                                                             rpc::Transport* transport,
                                                             topology::ControlClient* control,
                                                             const std::string& data_directory,
                                                             const WitnessOptions& options) {
  const std::string directory = data_directory + "/witness";
  std::unique_ptr<WitnessServer> server(
      new WitnessServer(environment, transport, control, directory, options));
  TL_RETURN_IF_ERROR(server->states_.Open(*environment.disk, directory));
  TL_RETURN_IF_ERROR(server->records_.Open());
  transport->SetHandler(
      rpc::Service::kWitness,
      [server = server.get()](const rpc::Message& message) { server->HandleMessage(message); });
  environment.loop->Post([server = server.get()] {
    server->control_->QueryEpochs(
        [server](std::vector<Epoch> epochs) { server->epochs_at_boot_ = std::move(epochs); });
    server->tick_timer_.StartPeriodic(std::chrono::seconds(1), [server] { server->HandleTick(); });
  });
  return server;
}

void WitnessServer::HandleMessage(const rpc::Message& message) {
  ByteReader reader(message.payload);
  switch (reader.ReadFixed<WitnessMessageKind>()) {
    case WitnessMessageKind::kUpdate:
      return HandleUpdates(message, reader);
    case WitnessMessageKind::kLease:
      return GrantLeases(message, reader);
    case WitnessMessageKind::kQueryReply:
      return reader_.HandleReply(reader.remaining());
    case WitnessMessageKind::kQuery:
      if (wire::WitnessQuery query; ParsePayload(reader.remaining(), &query)) {
        return query.has_record_position() ? SendRun(message.sender, query)
                                           : SendSummary(message.sender, query);
      }
      [[fallthrough]];
    default:
      transport_->CloseLink(message.sender);
  }
}

void WitnessServer::HandleUpdates(const rpc::Message& message, ByteReader& reader) {
  std::string reply;
  ByteWriter writer(&reply);
  WriteReplyHeader(WitnessMessageKind::kUpdateReply, message, reader, writer);
  writer.WriteVarint(reader.remaining().size());
  while (!reader.empty()) {
    const WitnessUpdate update = ReadWitnessUpdate(reader);
    if (reader.ok() && !IsFenced(update.entry.partition, update.epoch)) {
      WriteWitnessAnswer(ApplyUpdate(update), writer);
    }
  }
  CommitChanges([this, sender = message.sender, is_valid = reader.ok(),
                 reply = std::move(reply)](const Status& status) {
    is_valid&& status.ok() ? transport_->SendBytes(sender, rpc::Service::kWitness, reply)
                           : transport_->CloseLink(sender);
  });
}

WitnessAnswer WitnessServer::ApplyUpdate(const WitnessUpdate& update) {
  const PartitionId id = update.entry.partition;
  Session& session = sessions_[id];
  WitnessAnswer answer{.entry = {id, states_.MergeEntry(update.entry)},
                       .is_epoch_current = IsEpochCurrent(id, update.epoch),
                       .refuses_records = records_.IsFull()};
  if (!update.batches.empty()) {
    // The primary has synced all committed records. If a gap came later, a restart of the primary
    // could find a record here whose predecessors no node has.
    const LogPosition previous = update.range.GetPreviousPosition();
    answer.refuses_records |=
        previous.lsn > update.range.committed_lsn &&
        (previous != session.record_end || update.log_epoch != session.log_epoch);
    if (!answer.refuses_records) {
      records_.AppendRecords({id, update.log_epoch}, update.range, update.batches);
      session.log_epoch = update.log_epoch;
      session.record_end = answer.record_end = update.range.GetLastPosition();
    }
  }
  if (answer.is_epoch_current) {
    if (!session.verification_position) session.verification_position = update.log_end;
    session.is_verified |= answer.GetHighestPosition() >= *session.verification_position;
  }
  return answer;
}

void WitnessServer::GrantLeases(const rpc::Message& message, ByteReader& reader) {
  std::string reply;
  ByteWriter writer(&reply);
  WriteReplyHeader(WitnessMessageKind::kLeaseReply, message, reader, writer);
  while (!reader.empty()) {
    const auto id = static_cast<PartitionId>(reader.ReadVarint());
    const Epoch epoch = reader.ReadVarint();
    if (IsFenced(id, epoch)) continue;
    writer.WriteVarint(id);
    writer.WriteBool(IsEpochCurrent(id, epoch));
  }
  reader.ok() ? transport_->SendBytes(message.sender, rpc::Service::kWitness, reply)
              : transport_->CloseLink(message.sender);
}

// The map restores a fence that was lost with a stale disk, before another node can lose its own.
bool WitnessServer::IsFenced(PartitionId id, Epoch epoch) const {
  if (epoch < states_.GetState(id).fence_epoch) return true;
  const topology::ClusterMap& map = *control_->GetMap();
  if (id >= map.partition_count()) return false;
  const topology::Partition& partition = map.GetPartition(id);
  return epoch <
         (partition.candidate_node_id() != 0 ? partition.epoch() : partition.primary_epoch());
}

bool WitnessServer::IsEpochCurrent(PartitionId id, Epoch epoch) const {
  return epochs_at_boot_ && (id >= epochs_at_boot_->size() || epoch >= (*epochs_at_boot_)[id]);
}

void WitnessServer::SendSummary(rpc::Endpoint receiver, const wire::WitnessQuery& query) {
  const WitnessLogId log_id{query.partition_id(), query.log_epoch()};
  const WitnessEntry entry{
      log_id.partition,
      states_.MergeEntry({log_id.partition, {.fence_epoch = query.fence_epoch()}})};
  const bool was_verified = sessions_[log_id.partition].is_verified;
  CommitChanges(
      [this, receiver, id = query.id(), log_id, entry, was_verified](const Status& status) {
        if (!status.ok()) return transport_->CloseLink(receiver);
        wire::WitnessQueryReply reply;
        reply.set_id(id);
        reply.set_is_verified(was_verified && sessions_[log_id.partition].is_verified);
        ByteWriter writer(reply.mutable_summary());
        WriteWitnessEntry(entry, writer);
        for (const auto& [last, range] : records_.GetRanges(log_id).ranges()) {
          WriteRecordRange(range, writer);
        }
        SendQueryReply(receiver, reply);
      });
}

void WitnessServer::SendRun(rpc::Endpoint receiver, const wire::WitnessQuery& query) {
  records_.ReadRun({query.partition_id(), query.log_epoch()},
                   DecodePosition(query.record_position()),
                   [this, receiver, id = query.id()](const StatusOr<RecordRun>& run) {
                     wire::WitnessQueryReply reply;
                     reply.set_id(id);
                     if (run.ok()) {
                       ByteWriter writer(reply.mutable_run());
                       WriteRecordRange(run->range, writer);
                       writer.WriteRaw(run->batches);
                     }
                     SendQueryReply(receiver, reply);
                   });
}

void WitnessServer::SendQueryReply(rpc::Endpoint receiver, const wire::WitnessQueryReply& reply) {
  transport_->Send(receiver, rpc::Service::kWitness, [&](ByteWriter& writer) {
    writer.WriteFixed(WitnessMessageKind::kQueryReply);
    reply.AppendToString(writer.output());
  });
}

void WitnessServer::HandleTick() {
  const topology::ClusterMap& map = *control_->GetMap();
  records_.HandleTick([&](WitnessLogId log_id) {
    if (log_id.partition >= map.partition_count()) return false;
    const topology::Partition& partition = map.GetPartition(log_id.partition);
    return partition.epoch() >= log_id.log_epoch &&
           partition.witness_log_epoch() != log_id.log_epoch;
  });
  backfill_.StartRound();
}

void WitnessServer::CommitChanges(StatusCallback callback) {
  waiting_callbacks_.push_back(std::move(callback));
  ScheduleCommit();
}

void WitnessServer::ScheduleCommit() {
  if (waiting_callbacks_.empty() || std::exchange(is_committing_, true)) return;
  environment_.loop->DeferFlush([this] { StartCommit(); });
}

void WitnessServer::StartCommit() {
  committing_callbacks_.swap(waiting_callbacks_);
  pending_write_count_ = 1;
  if (records_.HasChanges()) {
    ++pending_write_count_;
    records_.WriteChanges([this](const Status& status) {
      if (!status.ok()) {
        // The store has also dropped the records of the waiting requests.
        std::ranges::move(waiting_callbacks_, std::back_inserter(committing_callbacks_));
        waiting_callbacks_.clear();
        sessions_.clear();
      }
      FinishWrite(status);
    });
  }
  if (states_.HasChanges()) {
    ++pending_write_count_;
    states_.WriteChanges(*environment_.loop, [this](const Status& status) {
      status.ok() ? FinishWrite(status) : environment_.runtime->Terminate(status);
    });
  }
  FinishWrite(OkStatus());
}

void WitnessServer::FinishWrite(const Status& status) {
  commit_status_.Update(status);
  if (--pending_write_count_ > 0) return;
  for (StatusCallback& callback : committing_callbacks_) callback(commit_status_);
  committing_callbacks_.clear();
  commit_status_ = OkStatus();
  is_committing_ = false;
  ScheduleCommit();
}

}  // namespace twinleaf::replication
