#include "replication/acknowledgement_tracker.h"

#include "replication/section.h"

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
  const bool is_fence = !reply.query().fenced_endpoints().empty();
  fence_count_ += is_fence ? 1 : 0;
  fence_numbers_.resize(control_->GetMap()->partition_count());
  reply.set_leaf_boot_id(message.sender_boot_id);
  reply.set_map_version(control_->GetMap()->version());
  for (const PartitionId partition : reply.query().partition_ids()) {
    if (is_fence && partition < fence_numbers_.size()) fence_numbers_[partition] = fence_count_;
    EncodePosition(partition < positions_.size() ? positions_[partition] : LogPosition{},
                   reply.add_positions());
  }
  transport_->SendProtobuf(message.sender, rpc::Service::kCatchUp, reply);
}

}  // namespace twinleaf::replication
