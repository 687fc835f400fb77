#include "replication/pair/acknowledgement_tracker.h"

#include "replication/pair/partition_message.h"

namespace twinleaf::replication {

AcknowledgementTracker::AcknowledgementTracker(rpc::Transport* transport,
                                               topology::ControlClient* control)
    : transport_(transport), control_(control) {
  transport->SetHandler(rpc::Service::kCatchUp,
                        [this](const rpc::Message& message) { HandleQuery(message); });
}

void AcknowledgementTracker::HandleQuery(const rpc::Message& message) {
  wire::AcknowledgementReply reply;
  if (!ParsePayload(message.payload, reply.mutable_query())) return;
  control_->ReportNewerMap(message.sender.node_id, reply.query().map_version());
  for (const auto& endpoint : reply.query().fenced_endpoints()) {
    transport_->CloseLink(DecodeEndpoint(endpoint));
  }
  reply.set_leaf_boot_id(message.sender_boot_id);
  reply.set_map_version(control_->GetMap()->version());
  for (const PartitionId partition : reply.query().partition_ids()) {
    EncodePosition(partition < positions_.size() ? positions_[partition] : LogPosition{},
                   reply.add_positions());
  }
  transport_->SendProtobuf(message.sender, rpc::Service::kCatchUp, reply);
}

}  // namespace twinleaf::replication
