#include "ddl/load/load_stage_client.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "ddl/parallel.h"
#include "topology/load_stage.pb.h"

namespace twinleaf::ddl {

LoadStageClient::LoadStageClient(const io::Environment& environment, rpc::Transport* transport,
                                 topology::ControlClient* control)
    : environment_(environment), transport_(transport), control_(control) {
  transport->SetHandler(rpc::Service::kLoadStage, [this](const rpc::Message& message) {
    topology::LoadStageReply reply;
    if (!rpc::ParseProtobuf(message, reply)) return;
    const auto entry = requests_.find(reply.request_id());
    if (entry == requests_.end()) return;
    ByteReader reader(reply.status());
    entry->second.reply = ReadStatus(reader);
    entry->second.entry_count = reply.entry_count();
    entry->second.event->Notify();
  });
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) {
    for (auto& [id, request] : requests_) {
      if (request.receiver != peer || request.reply) continue;
      request.reply = MakeError(errors::kRetryable, "the connection to a leaf has failed");
      request.event->Notify();
    }
  });
}

StatusOr<uint64_t> LoadStageClient::AdvanceLoad(PartitionId partition, access::LoadId load_id,
                                                access::LoadStage stage,
                                                absl::FunctionRef<Status()> check_interrupt) {
  topology::LoadStageRequest message;
  message.set_partition_id(partition);
  message.set_load_id(load_id);
  message.set_ingests(stage == access::LoadStage::kIngest);
  io::FiberEvent event;
  std::vector<uint64_t> request_ids;
  for (const topology::Copy& copy : control_->GetMap()->GetPartition(partition).copies()) {
    if (!copy.in_sync()) continue;
    const rpc::Endpoint receiver{copy.node_id(), static_cast<ShardIndex>(copy.shard())};
    message.set_id(request_ids.emplace_back((*environment_.random)()));
    requests_[message.id()] = {receiver, &event};
    transport_->SendProtobuf(receiver, rpc::Service::kLoadStage, message);
  }
  Status status = request_ids.empty()
                      ? MakeError(errors::kRetryable, "partition {} has no copy", partition)
                      : OkStatus();
  uint64_t entry_count = UINT64_MAX;
  for (const uint64_t id : request_ids) {
    if (status.ok()) status = WaitForReply(requests_.at(id), check_interrupt);
    entry_count = std::min(entry_count, requests_.at(id).entry_count);
    requests_.erase(id);
  }
  TL_RETURN_IF_ERROR(status);
  return entry_count;
}

Status LoadStageClient::WaitForReply(const Request& request,
                                     absl::FunctionRef<Status()> check_interrupt) const {
  io::Timer timer(environment_.loop);
  timer.StartPeriodic(kRetryDelay, [&request] { request.event->Notify(); });
  while (!request.reply) {
    TL_RETURN_IF_ERROR(check_interrupt());
    const topology::Node* node = control_->GetMap()->FindNode(request.receiver.node_id);
    if (node == nullptr || node->is_down()) return MakeError(errors::kRetryable, "a leaf is down");
    if (!request.reply) request.event->Wait();
  }
  return *request.reply;
}

}  // namespace twinleaf::ddl
