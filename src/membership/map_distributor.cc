#include "membership/map_distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "consensus/payload_codec.h"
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
// The last versions can take more, so that one which changes all partitions does not evict itself.
constexpr size_t kRecentVersionCount = 16;
constexpr size_t kMaxRecentHistorySize = size_t{4} << 20;
// Leaves save the versions that do not concern them at a rate that is constant for the cluster.
constexpr Duration kSaveDelayPerNode = std::chrono::milliseconds(50);
constexpr size_t kMinCompressedSize = size_t{16} << 10;
constexpr size_t kMaxCachedAnswerCount = 8;
// A larger answer consists of catalog entries, whose copies are limited by the memory budget.
constexpr size_t kMaxCachedAnswerSize = size_t{1} << 20;

// The partitions of a pair differ in few bytes, so a large update compresses well.
void CompressIfLarge(MapUpdate& update) {
  if (update.ByteSizeLong() < kMinCompressedSize) return;
  const std::string bytes = std::exchange(update, {}).SerializeAsString();
  *update.mutable_compressed() = consensus::EncodePayload(bytes, {});
}

// Returns false if `update` is malformed.
bool DecompressUpdate(MapUpdate& update) {
  if (!update.has_compressed()) return true;
  const std::optional<std::string> bytes = consensus::DecodePayload(update.compressed(), {});
  return bytes && update.ParseFromString(*bytes);
}

// The fields of a Protobuf message can be in any order.
consensus::StateFileWriter::Serializer MakeMapSerializer(topology::ClusterMapPointer map) {
  return [map = std::move(map)](io::PartWriter write_part) {
    TL_RETURN_IF_ERROR(consensus::SerializeInParts(map->OmitPartitions()->state(), write_part));
    return map->partition_table().Serialize(write_part);
  };
}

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
                       [this] {
                         return consensus::StateFileWriter::MakeSerializer(
                             std::make_shared<NodeIdentity>(identity_));
                       }),
      map_writer_(environment, files.map_path, [this] { return MakeMapSerializer(map_); }) {}

void MapDistributor::Publish(const ClusterState& state, std::span<const PartitionId> changed_ids) {
  if (state.version() <= map_->version() || !RequireSameHistory(state)) return;
  MembershipMessage message;
  const bool has_previous_version =
      map_->version() + 1 == state.version() && GetTermId(map_->state()) == GetTermId(state);
  const topology::MapDelta delta = has_previous_version
                                       ? ComputeDelta(map_->state(), state, changed_ids)
                                       : ComputeDelta(map_->state(), state);
  message.mutable_map_update()->add_deltas(delta.SerializeAsString());
  AddToHistory(map_->version(), message.map_update().deltas(0));
  CompressIfLarge(*message.mutable_map_update());
  // The map of an earlier term can belong to another history, whose events a delta would keep.
  topology::ClusterMapPointer map;
  if (delta.base_term_id() == GetTermId(state)) {
    map = topology::ClusterMap::CreateFromDelta(map_, delta).value_or(nullptr);
  }
  // Adopting first gives the transport the addresses of new nodes.
  Adopt(map != nullptr ? std::move(map) : std::make_shared<topology::ClusterMap>(state));
  const std::string bytes = message.SerializeAsString();
  for (const topology::Node& node : map_->state().nodes()) {
    if (node.is_down() || node.id() == identity_.node_id()) continue;
    transport_->SendBytes({node.id(), kControlShard}, rpc::Service::kMembership, bytes);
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
  auto entry = std::ranges::find(history_, base_version, &HistoryEntry::base_version);
  const bool needs_snapshot = entry == history_.end() && base_version < map_->version();
  const uint64_t cache_key = needs_snapshot ? 0 : base_version;
  if (const auto cached = cached_answers_.find(cache_key); cached != cached_answers_.end()) {
    return SendMessage(*transport_, node_id, cached->second);
  }
  MembershipMessage message;
  MapUpdate& update = *message.mutable_map_update();
  if (needs_snapshot) *update.mutable_snapshot() = map_->state();
  for (; entry != history_.end(); ++entry) update.add_deltas(entry->delta);
  CompressIfLarge(update);
  SendMessage(*transport_, node_id, message);
  if (!update.has_compressed() || update.ByteSizeLong() > kMaxCachedAnswerSize) return;
  if (cached_answers_.size() == kMaxCachedAnswerCount) cached_answers_.clear();
  cached_answers_[cache_key] = std::move(message);
}

void MapDistributor::HandleUpdate(NodeId node_id, MapUpdate update) {
  if (!DecompressUpdate(update)) return;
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
  while (history_size_ >
         (history_.size() > kRecentVersionCount ? kMaxHistorySize : kMaxRecentHistorySize)) {
    history_size_ -= history_.front().delta.size();
    history_.pop_front();
  }
}

// Returns the time within which `map`, the successor of map(), must be written to the disk.
Duration MapDistributor::ChooseSaveDelay(const topology::ClusterMap& map) const {
  if (map_->version() == 0) return Duration::zero();
  const NodeId local_id = identity_.node_id();
  // Without a master, logins and map counters rely on the maps of these nodes.
  if (identity_.role() == topology::Node::AGGREGATOR ||
      std::ranges::count(map.state().voter_ids(), local_id) != 0) {
    const bool keeps_catalog = map.state().catalog().version() == map_->state().catalog().version();
    return keeps_catalog ? kSaveDelay : Duration::zero();
  }
  const auto has_local_role = [local_id](const topology::ClusterMap& version, PartitionId id) {
    return id < version.partition_count() &&
           (FindCopy(version.GetPartition(id), local_id) != nullptr ||
            std::ranges::count(version.GetPartition(id).witness_ids(), local_id) != 0);
  };
  for (const PartitionId id : map.partition_table().ListUnsharedIds(map_->partition_table())) {
    if (has_local_role(map, id) || has_local_role(*map_, id)) return kSaveDelay;
  }
  const auto& nodes = map.state().nodes();
  const auto index =
      std::ranges::lower_bound(nodes, local_id, {}, &topology::Node::id) - nodes.begin();
  return std::max(kSaveDelay, kSaveDelayPerNode * index);
}

void MapDistributor::SaveCatalog(Task callback) {
  if (saved_catalog_version_ == map_->state().catalog().version()) return callback();
  SaveMap(std::move(callback));
}

void MapDistributor::SaveMap(Task callback) {
  map_writer_.Write([this, version = map_->state().catalog().version(),
                     callback = std::move(callback)]() mutable {
    saved_catalog_version_ = version;
    callback();
  });
}

void MapDistributor::Adopt(topology::ClusterMapPointer map) {
  const Duration save_delay = ChooseSaveDelay(*map);
  const MonotonicTime save_time = environment_.clock->GetMonotonicTime() + save_delay;
  map_ = std::move(map);
  cached_answers_.clear();
  if (!save_timer_.is_pending() || save_time <= save_time_) {
    save_time_ = save_time;
    save_timer_.Start(save_delay, [this] { SaveMap([] {}); });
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
