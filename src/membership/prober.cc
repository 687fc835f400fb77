#include "membership/prober.h"

#include <chrono>

#include "master/messages.h"
#include "membership/messages.h"

namespace twinleaf::membership {
namespace {

constexpr int kSuspicionTickCount = 5;
// The first failure can be that of a link to an earlier boot.
constexpr int kRefusalFailureCount = 2;
// A node that answers probes and still stays suspected for this long may lose only large packets.
// Its probes then exceed a jumbo frame.
constexpr int kPaddingTickCount = 15;
constexpr size_t kPaddingSize = 9216;

}  // namespace

void Prober::Suspect(NodeId node_id) {
  const auto [entry, is_new] = targets_.try_emplace(node_id);
  entry->second.remaining_tick_count = kSuspicionTickCount;
  if (is_new) SendProbe(node_id);
}

void Prober::HandleTick() {
  std::erase_if(targets_, [](const auto& entry) { return entry.second.remaining_tick_count == 0; });
  for (auto& [node_id, target] : targets_) {
    --target.remaining_tick_count;
    if (target.is_probe_answered) ++target.answered_tick_count;
    if (!target.is_probe_answered && ++target.silent_tick_count % kReconnectTickCount == 0) {
      transport_->CloseLink({node_id, kControlShard});
    }
    target.is_probe_answered = false;
    SendProbe(node_id);
  }
}

void Prober::HandleProbeReply(NodeId node_id, bool is_boot_in_map) {
  const auto entry = targets_.find(node_id);
  if (entry == targets_.end()) return;
  entry->second = {.remaining_tick_count = entry->second.remaining_tick_count,
                   .answered_tick_count = entry->second.answered_tick_count,
                   .is_probe_answered = true,
                   .has_answered = is_boot_in_map};
}

bool Prober::HandleLinkFailure(NodeId node_id) {
  const auto entry = targets_.find(node_id);
  if (entry == targets_.end()) return false;
  const int failure_count = ++entry->second.link_failure_count;
  if (failure_count < kRefusalFailureCount) SendProbe(node_id);
  return failure_count == kRefusalFailureCount;
}

void Prober::AddProbeResults(master::Heartbeat& heartbeat) const {
  for (const auto& [node_id, target] : targets_) {
    master::ProbeResult& result = *heartbeat.add_probe_results();
    result.set_node_id(node_id);
    result.set_silence_milliseconds(target.silent_tick_count * master::kHeartbeatPeriod /
                                    std::chrono::milliseconds(1));
    result.set_is_refused(target.link_failure_count >= kRefusalFailureCount);
    result.set_has_answered(target.has_answered && target.silent_tick_count == 0);
  }
}

void Prober::SendProbe(NodeId node_id) {
  MembershipMessage message;
  message.set_probe(true);
  if (targets_.at(node_id).answered_tick_count >= kPaddingTickCount) {
    message.mutable_padding()->resize(kPaddingSize);
  }
  SendMessage(*transport_, node_id, message);
}

}  // namespace twinleaf::membership
