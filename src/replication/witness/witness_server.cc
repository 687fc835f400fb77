#include "replication/witness/witness_server.h"

#include <utility>

namespace twinleaf::replication {

StatusOr<std::unique_ptr<WitnessServer>> WitnessServer::Open(io::Runtime& runtime,
                                                             rpc::Messenger& messenger,
                                                             const std::string& data_directory) {
  const io::Environment environment = runtime.CreateLoop("witness", io::Runtime::Priority::kNormal);
  std::unique_ptr<WitnessServer> server(
      new WitnessServer(environment, messenger.AddShard(kWitnessShard, environment)));
  TL_RETURN_IF_ERROR(server->store_.Open(*environment.disk, data_directory + "/witness"));
  server->transport_->SetHandler(
      rpc::Service::kWitness,
      [server = server.get()](const rpc::Message& message) { server->HandleRequest(message); });
  return server;
}

void WitnessServer::HandleRequest(const rpc::Message& message) {
  Reply reply{.receiver = message.sender};
  ByteWriter writer(&reply.payload);
  writer.WriteFixed(message.sender_boot_id);
  for (ByteReader reader(message.payload); !reader.empty();) {
    const WitnessEntry entry = ReadWitnessEntry(reader);
    if (!reader.ok()) return transport_->CloseLink(message.sender);
    WriteWitnessEntry({entry.partition, store_.MergeEntry(entry)}, writer);
  }
  waiting_replies_.push_back(std::move(reply));
  ScheduleCommit();
}

void WitnessServer::ScheduleCommit() {
  if (waiting_replies_.empty() || std::exchange(is_committing_, true)) return;
  environment_.loop->DeferFlush([this] { StartCommit(); });
}

void WitnessServer::StartCommit() {
  committing_replies_.swap(waiting_replies_);
  if (!store_.HasChanges()) return FinishCommit(OkStatus());
  store_.WriteChanges(*environment_.loop, [this](const Status& status) { FinishCommit(status); });
}

void WitnessServer::FinishCommit(const Status& status) {
  if (!status.ok()) return environment_.runtime->Terminate(status);
  for (const Reply& reply : committing_replies_) {
    transport_->SendBytes(reply.receiver, rpc::Service::kWitness, reply.payload);
  }
  committing_replies_.clear();
  is_committing_ = false;
  ScheduleCommit();
}

}  // namespace twinleaf::replication
