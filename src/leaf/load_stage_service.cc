#include "leaf/load_stage_service.h"

#include "base/errors.h"
#include "topology/load_stage.pb.h"
#include "topology/partition_rules.h"

namespace twinleaf::leaf {
namespace {

// A copy that has restarted can have a marker in its rows before its log has reached it.
bool IsVerifiedCopy(const topology::ClusterMap& map, PartitionId partition,
                    const rpc::Transport& transport) {
  if (partition >= map.partition_count()) return false;
  const topology::Copy* copy =
      topology::FindCopy(map.GetPartition(partition), transport.GetLocalEndpoint().node_id);
  return copy != nullptr && copy->in_sync() && copy->boot_id() == transport.GetBootId() &&
         copy->shard() == transport.GetLocalEndpoint().shard;
}

}  // namespace

void ServeLoadStages(rpc::Transport* transport, topology::ControlClient* control,
                     storage::RowStore* store) {
  transport->SetHandler(rpc::Service::kLoadStage, [=](const rpc::Message& message) {
    topology::LoadStageRequest request;
    if (!rpc::ParseProtobuf(message, request)) return;
    const auto send_reply = [transport, sender = message.sender,
                             id = request.id()](const StatusOr<uint64_t>& entry_count) {
      topology::LoadStageReply reply;
      reply.set_request_id(id);
      ByteWriter writer(reply.mutable_status());
      WriteStatus(entry_count.status(), writer);
      reply.set_entry_count(entry_count.value_or(0));
      transport->SendProtobuf(sender, rpc::Service::kLoadStage, reply);
    };
    if (!IsVerifiedCopy(*control->GetMap(), request.partition_id(), *transport)) {
      return send_reply(MakeError(errors::kRetryable, "a copy of partition {} is not in sync",
                                  request.partition_id()));
    }
    store->AdvanceLoad(request.partition_id(), request.load_id(),
                       request.ingests() ? access::LoadStage::kIngest : access::LoadStage::kBuild,
                       send_reply);
  });
}

}  // namespace twinleaf::leaf
