#include "replication/migrations/upgrade_verification.h"

#include <algorithm>
#include <chrono>

#include "topology/partition_rules.h"

namespace twinleaf::replication {
namespace {

using topology::ClusterEvent;
using topology::ClusterState;
using topology::Node;
using topology::Partition;

// A node saves a map within 1 s, and the master notices within about as long that it cannot.
constexpr std::chrono::microseconds kMaxMapSaveDelay = std::chrono::seconds(10);
// A leaf that outlives its partner for longer has served alone, and is not part of a shutdown.
constexpr std::chrono::microseconds kMaxShutdownDuration = std::chrono::hours(1);

bool IsAfterUpgrade(const ClusterState& state, const ClusterEvent& event) {
  return !state.term_starts().empty() &&
         event.map_version() >= state.term_starts(0).first_version();
}

bool IsFailure(const ClusterEvent& event) {
  const std::string& kind = event.kind();
  return kind == "leaf_failed" || kind == "node_stopped" || kind == "leaf_detached";
}

// Returns whether `leaf` has no pair, or its partner was last stopped with SIGTERM before the
// upgrade. That is how a healthy cluster stops.
bool HasPartnerStoppedInOrder(const ClusterState& state, const Node& leaf) {
  const Node* partner = FindNode(state, leaf.partner_id());
  if (partner == nullptr) return std::ranges::count(state.nodes(), Node::LEAF, &Node::role) == 1;
  // The events of a large upgrade displace the earlier ones, which must not stop the cluster. Until
  // the partner returns, the map itself shows how it has stopped.
  bool has_stopped =
      !partner->is_down() || partner->is_stopping() || partner->failure_map_version() != 0;
  for (const ClusterEvent& event : state.events()) {
    if (IsAfterUpgrade(state, event)) break;
    if (event.node_name() == partner->name() && event.kind() != "failover_completed") {
      has_stopped = event.kind() == "node_stopped";
    }
  }
  return has_stopped;
}

// Returns whether an event of release 0.2.0 shows `leaf` as up long after its partner's last stop.
// An election can follow a time in which no node ran, so the count starts again there.
bool HasLongServedAlone(const ClusterState& state, const Node& leaf) {
  const Node* partner = FindNode(state, leaf.partner_id());
  const ClusterEvent* start = nullptr;
  bool has_served_alone = false;
  for (const ClusterEvent& event : state.events()) {
    if (partner == nullptr || IsAfterUpgrade(state, event)) break;
    if (start != nullptr) {
      if (event.kind().starts_with("master_")) start = &event;
      has_served_alone |=
          event.time_microseconds() - start->time_microseconds() > kMaxShutdownDuration.count();
    }
    if (event.kind() == "failover_completed") continue;
    if (event.node_name() == partner->name()) {
      start = event.kind() == "node_stopped" ? &event : nullptr;
      has_served_alone = false;
    } else if (event.node_name() == leaf.name() && IsFailure(event)) {
      start = nullptr;
    }
  }
  return has_served_alone;
}

// Returns whether `leaf` was up, under one master, for long after a version above `saved_version`.
bool HasOutlivedSavedMap(const ClusterState& state, const Node& leaf, uint64_t saved_version) {
  bool is_up = !leaf.is_down();
  // The last event until which the leaf and the master have both been running.
  const ClusterEvent* end = nullptr;
  for (auto event = state.events().rbegin();
       event != state.events().rend() && event->map_version() > saved_version; ++event) {
    if (is_up && end != nullptr &&
        end->time_microseconds() - event->time_microseconds() > kMaxMapSaveDelay.count()) {
      return true;
    }
    const std::string& kind = event->kind();
    const bool is_return = kind == "node_recovered" || kind == "node_joined";
    const bool is_failure = IsFailure(*event);
    if (event->node_name() == leaf.name() && (is_return || is_failure)) {
      is_up = is_failure;
      end = nullptr;
    }
    if (end == nullptr) end = &*event;
    if (kind.starts_with("master_") || IsAfterUpgrade(state, *event)) end = nullptr;
  }
  return false;
}

// A primary logs each epoch at once, so only the last one can be missing.
bool LacksEpoch(const ClusterState& state, PartitionId id, rpc::Endpoint shard,
                const DiskContents& disk) {
  const Partition& partition = state.partitions(static_cast<int>(id));
  const topology::Copy& copy = *FindCopy(partition, shard.node_id);
  if (copy.shard() != shard.shard || copy.boot_id() == FindNode(state, shard.node_id)->boot_id() ||
      !partition.is_primary_started()) {
    return false;
  }
  const Epoch epoch = disk.last_epochs.contains(id) ? disk.last_epochs.at(id) : 0;
  return epoch < std::max(partition.primary_epoch(), partition.epoch() - 1);
}

}  // namespace

Partition::Refusal CheckUnwitnessedDisk(const ClusterState& state, rpc::Endpoint shard,
                                        const DiskContents& disk) {
  const Node& leaf = *FindNode(state, shard.node_id);
  for (int id = 0; id < state.partitions_size(); ++id) {
    const Partition& partition = state.partitions(id);
    if (partition.primary_node_id() != leaf.id() || !PredatesWitnesses(partition)) continue;
    // The start that found the disk old has replaced the saved map.
    const bool is_refused = disk.has_upgraded_map && partition.refusal() == Partition::OLD_DISK;
    if (is_refused || LacksEpoch(state, id, shard, disk)) return Partition::OLD_DISK;
  }
  if (disk.map_version != 0 && HasOutlivedSavedMap(state, leaf, disk.map_version)) {
    return Partition::OLD_DISK;
  }
  return HasPartnerStoppedInOrder(state, leaf) && !HasLongServedAlone(state, leaf)
             ? Partition::NO_REFUSAL
             : Partition::UNWITNESSED_COPY;
}

}  // namespace twinleaf::replication
