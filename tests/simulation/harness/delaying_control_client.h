#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_DELAYING_CONTROL_CLIENT_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_DELAYING_CONTROL_CLIENT_H_

#include <deque>
#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "topology/control_client.h"

namespace twinleaf::simulation {

// Passes everything through to `client`, except that it can withhold new maps, and with them the
// results that promise a new map.
class DelayingControlClient final : public topology::ControlClient {
 public:
  DelayingControlClient(io::EventLoop* loop, topology::ControlClient* client)
      : loop_(loop), client_(client), map_(client->GetMap()) {
    client_->AddMapListener([this] { Deliver(); });
  }

  void SetWithheld(bool is_withheld) {
    is_withheld_ = is_withheld;
    loop_->Post([this] { Deliver(); });
  }

  NodeId GetNodeId() const override { return client_->GetNodeId(); }
  const topology::ClusterMapPointer& GetMap() const override { return map_; }
  void AddMapListener(Task listener) override { listeners_.push_back(std::move(listener)); }
  void ReportNewerMap(NodeId node_id, uint64_t version) override {
    client_->ReportNewerMap(node_id, version);
  }
  void SynchronizeMap(StatusCallback callback) override {
    client_->SynchronizeMap(Delay(std::move(callback)));
  }
  void FetchMapFromPeers(VersionCallback callback) override {
    client_->FetchMapFromPeers([this, callback = std::move(callback)](uint64_t version) mutable {
      Delay([callback = std::move(callback), version](const Status&) mutable {
        callback(version);
      })(OkStatus());
    });
  }
  void SynchronizeMapWithVoters(StatusCallback callback) override {
    client_->SynchronizeMapWithVoters(Delay(std::move(callback)));
  }
  void QueryEpochs(EpochCallback callback) override { client_->QueryEpochs(std::move(callback)); }
  void SubmitChange(topology::MapChange change, StatusCallback callback) override {
    client_->SubmitChange(std::move(change), Delay(std::move(callback)));
  }
  void ReportUnresponsiveNode(NodeId node_id) override { client_->ReportUnresponsiveNode(node_id); }
  bool HasMaster() const override { return client_->HasMaster(); }
  MonotonicTime GetConfirmationTime() const override { return client_->GetConfirmationTime(); }
  std::optional<WallTime> GetConfirmedWallTime() const override {
    return client_->GetConfirmedWallTime();
  }
  WallTime CorrectWallTime(WallTime local_time) const override {
    return client_->CorrectWallTime(local_time);
  }
  void ReportShardProgress(const topology::ShardProgress& progress) override {
    client_->ReportShardProgress(progress);
  }
  void SetStatusProvider(StatusProvider provider) override {
    client_->SetStatusProvider(std::move(provider));
  }
  void QueryClusterStatus(ClusterStatusCallback callback) override {
    client_->QueryClusterStatus(std::move(callback));
  }
  void BecomeMaster(bool force, StatusCallback callback) override {
    client_->BecomeMaster(force, std::move(callback));
  }

 private:
  StatusCallback Delay(StatusCallback callback) {
    return [this, callback = std::move(callback)](Status status) mutable {
      results_.emplace_back(std::move(callback), std::move(status));
      Deliver();
    };
  }

  void Deliver() {
    if (is_withheld_) return;
    if (std::exchange(map_, client_->GetMap()) != client_->GetMap()) {
      for (size_t i = 0; i < listeners_.size(); ++i) listeners_[i]();
    }
    for (auto& [callback, status] : std::exchange(results_, {})) callback(status);
  }

  io::EventLoop* loop_;
  topology::ControlClient* client_;
  topology::ClusterMapPointer map_;
  bool is_withheld_ = false;
  std::deque<Task> listeners_;
  std::vector<std::pair<StatusCallback, Status>> results_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_DELAYING_CONTROL_CLIENT_H_
