#include "membership/shard_client.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"

namespace twinleaf::membership {
namespace {

constexpr Duration kMinReportInterval = std::chrono::milliseconds(20);

}  // namespace

ShardClient::ShardClient(const io::Environment& environment, NodeId node_id, Services services)
    : environment_(environment),
      node_id_(node_id),
      services_(services),
      map_(services.distributor->map()) {}

template <typename Result>
absl::AnyInvocable<void(Result)> ShardClient::BindToShard(
    absl::AnyInvocable<void(Result)> callback) {
  return [loop = environment_.loop, callback = std::move(callback)](Result result) mutable {
    loop->Post([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  };
}

void ShardClient::AddMapListener(Task listener) { listeners_.push_back(std::move(listener)); }

std::optional<WallTime> ShardClient::GetConfirmedWallTime() const {
  const std::lock_guard lock(remote_clock_mutex_);
  if (!remote_clock_) return std::nullopt;
  const io::Clock& clock = *environment_.clock;
  return std::min(clock.GetWallTime(), remote_clock_->GetWallTime(clock.GetMonotonicTime()));
}

WallTime ShardClient::CorrectWallTime(WallTime local_time) const {
  const std::lock_guard lock(remote_clock_mutex_);
  if (!cluster_clock_) return local_time;
  return cluster_clock_->CorrectWallTime(local_time, environment_.clock->GetMonotonicTime());
}

void ShardClient::ReportNewerMap(NodeId node_id, uint64_t version) {
  if (version <= map_->version() || !IsReportDue(map_report_times_, node_id)) return;
  services_.loop->Post(
      [this, node_id, version] { services_.distributor->FetchVersion(node_id, version); });
}

void ShardClient::SynchronizeMap(StatusCallback callback) {
  services_.loop->Post([this, callback = BindToShard(std::move(callback))]() mutable {
    services_.link->SendRequest(std::nullopt, std::move(callback));
  });
}

void ShardClient::FetchMapFromPeers(VersionCallback callback) {
  services_.loop->Post([this, callback = BindToShard(std::move(callback))]() mutable {
    services_.version_poller->FetchNewestMap(
        [callback = std::move(callback)](VersionPoller::Result result) mutable {
          callback(result.majority_version);
        });
  });
}

void ShardClient::SynchronizeMapWithVoters(StatusCallback callback) {
  services_.loop->Post([this, callback = BindToShard(std::move(callback))]() mutable {
    services_.version_poller->FetchNewestMap(
        [callback = std::move(callback)](VersionPoller::Result result) mutable {
          callback(result.is_map_newest
                       ? OkStatus()
                       : MakeError(errors::kNoMaster, "No quorum of the voters confirms the map"));
        });
  });
}

void ShardClient::QueryEpochs(EpochCallback callback) {
  services_.loop->Post([this, callback = BindToShard(std::move(callback))]() mutable {
    services_.epoch_poller->QueryEpochs(std::move(callback));
  });
}

void ShardClient::SubmitChange(topology::MapChange change, StatusCallback callback) {
  change.set_requester_map_version(map_->version());
  services_.loop->Post(
      [this, change = std::move(change), callback = BindToShard(std::move(callback))]() mutable {
        services_.link->SendRequest(std::move(change), std::move(callback));
      });
}

void ShardClient::ReportUnresponsiveNode(NodeId node_id) {
  const topology::Node* node = map_->FindNode(node_id);
  if (node == nullptr || node->is_down() || !IsReportDue(suspicion_times_, node_id)) return;
  services_.loop->Post([this, node_id] { services_.prober->Suspect(node_id); });
}

void ShardClient::ReportShardProgress(const topology::ShardProgress& progress) {
  progress_count_.fetch_add(1, std::memory_order_relaxed);
  const std::lock_guard lock(progress_mutex_);
  progress_ = {progress_.sync_count + progress.sync_count,
               progress_.sync_duration + progress.sync_duration, progress.is_write_stalled,
               progress.store_error};
}

void ShardClient::SetStatusProvider(StatusProvider provider) {
  status_provider_ = std::move(provider);
}

void ShardClient::QueryClusterStatus(ClusterStatusCallback callback) {
  services_.loop->Post([this, callback = BindToShard(std::move(callback))]() mutable {
    services_.collector->Query(std::move(callback));
  });
}

void ShardClient::BecomeMaster(bool force, StatusCallback callback) {
  services_.loop->Post([this, force, callback = BindToShard(std::move(callback))]() mutable {
    // The status query fetches the newest map of any node that can be reached.
    services_.collector->Query(
        [this, force, callback = std::move(callback)](const topology::ClusterStatus&) mutable {
          services_.host->BecomeMaster(force, std::move(callback));
        });
  });
}

void ShardClient::DeliverMap(topology::ClusterMapPointer map) {
  environment_.loop->Post([this, map = std::move(map)]() mutable {
    map_ = std::move(map);
    // A listener may add another.
    for (size_t i = 0; i < listeners_.size(); ++i) listeners_[i]();
  });
}

void ShardClient::SetRemoteClocks(const std::optional<RemoteClockReading>& remote_clock,
                                  const std::optional<ClusterClockReading>& cluster_clock) {
  const std::lock_guard lock(remote_clock_mutex_);
  remote_clock_ = remote_clock;
  cluster_clock_ = cluster_clock;
}

void ShardClient::CollectStatus(absl::AnyInvocable<void(topology::NodeStatus)> callback) {
  environment_.loop->Post([this, callback = std::move(callback)]() mutable {
    topology::NodeStatus status;
    if (status_provider_) status_provider_(status);
    services_.loop->Post([callback = std::move(callback), status = std::move(status)]() mutable {
      callback(std::move(status));
    });
  });
}

int ShardClient::CountStalledTicks() {
  const uint64_t count = progress_count_.load(std::memory_order_relaxed);
  const bool is_stalled = count != 0 && count == seen_progress_count_;
  seen_progress_count_ = count;
  stalled_tick_count_ = is_stalled ? stalled_tick_count_ + 1 : 0;
  return stalled_tick_count_;
}

topology::ShardProgress ShardClient::TakeProgress() {
  const std::lock_guard lock(progress_mutex_);
  return {std::exchange(progress_.sync_count, 0), std::exchange(progress_.sync_duration, {}),
          progress_.is_write_stalled, progress_.store_error};
}

bool ShardClient::IsReportDue(std::map<NodeId, MonotonicTime>& report_times, NodeId node_id) const {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  const auto [entry, is_new] = report_times.try_emplace(node_id, now);
  if (!is_new && now - entry->second < kMinReportInterval) return false;
  entry->second = now;
  return true;
}

}  // namespace twinleaf::membership
