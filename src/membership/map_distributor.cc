#include "membership/map_distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "membership/catalog_validation.h"
#include "membership/messages.h"
#include "topology/map_delta.h"
#include "topology/map_validation.h"
#include "topology/term_history.h"

namespace twinleaf::membership {
namespace {

using topology::ClusterState;

constexpr Duration kFetchTimeout = std::chrono::milliseconds(200);
// The file only has to be good enough to find peers and to serve without a master, so a burst of
// versions is written once.
constexpr Duration kSaveDelay = std::chrono::seconds(1);
constexpr size_t kMaxHistorySize = size_t{256} << 10;

}  // namespace

MapDistributor::MapDistributor(const io::Environment& environment, rpc::Transport* transport,
                               const NodeFiles& files, NodeIdentity identity, Release release,
                               const ClusterState& saved, Task map_changed)
    : environment_(environment),
      transport_(transport),
      map_changed_(std::move(map_changed)),
      identity_(std::move(identity)),
      release_(std::move(release)),
      map_(std::make_shared<topology::ClusterMap>(saved)),
      fetch_timer_(environment.loop),
      save_timer_(environment.loop),
      identity_writer_(environment, files.identity_path,
                       [this] { return std::make_shared<NodeIdentity>(identity_); }),
      map_writer_(environment, files.map_path,
                  [this] { return std::shared_ptr<const ClusterState>(map_, &map_->state()); }) {}

void MapDistributor::Publish(const ClusterState& state) {
  if (state.version() <= map_->version() || !RequireSameHistory(state)) return;
  MembershipMessage message;
  const std::string delta = ComputeDelta(map_->state(), state).SerializeAsString();
  message.mutable_map_update()->add_deltas(delta);
  AddToHistory(map_->version(), delta);
  // Adopting first gives the transport the addresses of new nodes.
  Adopt(std::make_shared<topology::ClusterMap>(state));
  for (const topology::Node& node : map_->state().nodes()) {
    if (node.is_down() || node.id() == identity_.node_id()) continue;
    SendMessage(*transport_, node.id(), message);
  }
}

void MapDistributor::FetchVersion(NodeId node_id, uint64_t version) {
  if (version <= map_->version() || is_saving_identity_) return;
  // A master that freezes just after it has published a version must not delay the other sources.
  const bool is_master = node_id == map_->state().master_id();
  if (fetch_timer_.is_pending() && (is_master || !is_fetching_from_master_)) return;
  is_fetching_from_master_ = is_master;
  fetch_timer_.Start(kFetchTimeout, [] {});
  MembershipMessage message;
  message.set_fetch_after_version(map_->version());
  SendMessage(*transport_, node_id, message);
}

void MapDistributor::HandleFetch(NodeId node_id, uint64_t base_version) {
  // A peer that does not read its answers gets no more.
  if (transport_->GetPendingOutputSize({node_id, kControlShard}) > kMaxHistorySize) return;
  MembershipMessage message;
  MapUpdate& update = *message.mutable_map_update();
  auto entry = std::ranges::find(history_, base_version, &HistoryEntry::base_version);
  if (entry == history_.end() && base_version < map_->version()) {
    *update.mutable_snapshot() = map_->state();
  }
  for (; entry != history_.end(); ++entry) update.add_deltas(entry->delta);
  SendMessage(*transport_, node_id, message);
}

void MapDistributor::HandleUpdate(NodeId node_id, MapUpdate update) {
  if (update.has_snapshot()) {
    fetch_timer_.Cancel();
    HandleSnapshot(std::move(*update.mutable_snapshot()));
    return;
  }
  topology::ClusterMapPointer map = map_;
  uint64_t newest_version = 0;
  bool needs_snapshot = false;
  for (std::string& bytes : *update.mutable_deltas()) {
    topology::MapDelta delta;
    if (!delta.ParseFromString(bytes)) break;
    // The sender is about to close the link, and its next hello terminates this node.
    if (delta.changes().cluster_version() > release_.versions.max) break;
    newest_version = delta.changes().version();
    if (delta.base_version() == map->version() && delta.base_term_id() != GetTermId(map->state())) {
      // The sender has another history, so only its whole map is of use.
      needs_snapshot = true;
      break;
    }
    if (auto next_map = topology::ClusterMap::CreateFromDelta(map, delta); next_map.ok()) {
      if (!IsValidSuccessor(map->state(), (*next_map)->state(), &delta)) {
        needs_snapshot = true;
        break;
      }
      map = *std::move(next_map);
      AddToHistory(delta.base_version(), std::move(bytes));
    }
  }
  if (map != map_) {
    fetch_timer_.Cancel();
    Adopt(std::move(map));
  }
  if (!needs_snapshot) return FetchVersion(node_id, newest_version);
  MembershipMessage message;
  message.set_fetch_after_version(0);
  SendMessage(*transport_, node_id, message);
}

void MapDistributor::HandleSnapshot(ClusterState state) {
  if (is_saving_identity_ || state.version() <= map_->version()) return;
  if (!IsValidSuccessor(map_->state(), state, nullptr)) return;
  if (identity_.cluster_id() == 0) {
    const Status status = CheckVersionIsSupported(
        release_, DecodeClusterVersion(state.cluster_version()), "the cluster");
    if (!status.ok()) return environment_.runtime->Terminate(status);
    // The node belongs to this cluster for good before it acts on anything in it.
    identity_.set_cluster_id(state.cluster_id());
    is_saving_identity_ = true;
    identity_writer_.Write([this, state = std::move(state)]() mutable {
      is_saving_identity_ = false;
      HandleSnapshot(std::move(state));
    });
  } else if (state.cluster_id() == identity_.cluster_id() &&
             state.cluster_version() <= release_.versions.max && RequireSameHistory(state)) {
    history_.clear();
    history_size_ = 0;
    Adopt(std::make_shared<topology::ClusterMap>(state));
  }
}

bool MapDistributor::IsValidSuccessor(const ClusterState& previous, const ClusterState& state,
                                      const topology::MapDelta* delta) const {
  Status status = ValidateMap(previous, state, identity_.node_id(), delta);
  if (status.ok() && identity_.role() == topology::Node::AGGREGATOR && previous.version() != 0) {
    status = ValidateCatalogEntries(
        previous.catalog(), (delta != nullptr ? delta->changes() : state).catalog().entries());
  }
  if (status.ok()) return true;
  spdlog::warn("ignoring a malformed version {} of the cluster map: {}", state.version(),
               GetMessage(status));
  return false;
}

bool MapDistributor::RequireSameHistory(const ClusterState& state) const {
  if (!LacksCatalogChanges(state, map_->state())) return true;
  const topology::Node* master = FindNode(state, state.master_id());
  environment_.runtime->Terminate(MakeError(
      errors::kVersionConflict,
      "version {} of the cluster map, from the master '{}', lacks schema or account changes of "
      "this "
      "node's version {}, because voters were started with old disks; stop the nodes of the "
      "unwanted history, and start them with their current or with empty data directories",
      state.version(), master != nullptr ? master->name() : "", map_->version()));
  return false;
}

void MapDistributor::AddToHistory(uint64_t base_version, std::string delta) {
  history_size_ += delta.size();
  history_.push_back({base_version, std::move(delta)});
  while (history_size_ > kMaxHistorySize) {
    history_size_ -= history_.front().delta.size();
    history_.pop_front();
  }
}

void MapDistributor::Adopt(topology::ClusterMapPointer map) {
  const bool is_urgent = map_->version() == 0 ||
                         (identity_.role() == topology::Node::AGGREGATOR &&
                          map->state().catalog().version() != map_->state().catalog().version());
  map_ = std::move(map);
  if (is_urgent || !save_timer_.is_pending()) {
    save_timer_.Start(is_urgent ? Duration::zero() : kSaveDelay,
                      [this] { map_writer_.Write(nullptr); });
  }
  ActivateClusterVersion();
  map_changed_();
}

// An earlier release must refuse the data directory before any thread writes a newer format to it.
void MapDistributor::ActivateClusterVersion() {
  const ClusterVersion version = map_->state().cluster_version();
  if (version <= identity_.cluster_version()) return;
  identity_.set_cluster_version(version);
  identity_writer_.Write([this, version] {
    cluster_version_ = version;
    map_changed_();
  });
}

}  // namespace twinleaf::membership
