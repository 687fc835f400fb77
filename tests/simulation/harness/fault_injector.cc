#include "tests/simulation/harness/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "tests/support/programs/key_value_program.h"

namespace twinleaf::simulation {

using simulated_io::SimulatedDisk;
using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;
using topology::NodeChange;

namespace {

void SchedulePause(simulated_io::Scheduler& scheduler, SimulatedNode& node, Duration pause_time,
                   Duration run_time, const std::shared_ptr<bool>& has_ended) {
  if (*has_ended) return;
  node.SetPaused(true);
  scheduler.Schedule(pause_time, [&node, has_ended] {
    if (!*has_ended) node.SetPaused(false);
  });
  scheduler.Schedule(pause_time + run_time, [=, &scheduler, &node] {
    SchedulePause(scheduler, node, pause_time, run_time, has_ended);
  });
}

}  // namespace

Task PauseRepeatedly(simulated_io::Scheduler& scheduler, SimulatedNode& node, Duration pause_time,
                     Duration run_time) {
  const auto has_ended = std::make_shared<bool>(false);
  SchedulePause(scheduler, node, pause_time, run_time, has_ended);
  return [&node, has_ended] {
    *has_ended = true;
    node.SetPaused(false);
  };
}

const std::vector<FaultInjector::Fault>& FaultInjector::GetFaults() {
  static const std::vector<Fault> faults = {
      {"kill", Effect::kRestart, &FaultInjector::KillNode},
      {"kill-master", Effect::kRestart, &FaultInjector::KillMaster},
      {"kill-pair", Effect::kRestart, &FaultInjector::KillPair},
      {"exchange-partners", Effect::kRestart, &FaultInjector::ExchangePartners},
      {"cancel-takeover", Effect::kRestart, &FaultInjector::CancelTakeover},
      {"power", Effect::kRestart, &FaultInjector::CutPower},
      {"power-all", Effect::kRestart, &FaultInjector::CutAllPower},
      {"stop", Effect::kRestart, &FaultInjector::StopGracefully},
      {"disk-error", Effect::kRestart, &FaultInjector::FailDisk},
      {"pause", Effect::kTransient, &FaultInjector::PauseNode},
      {"isolate", Effect::kTransient, &FaultInjector::IsolateNode},
      {"one-way", Effect::kTransient, &FaultInjector::BlockOneDirection},
      {"partners", Effect::kTransient, &FaultInjector::SeparatePartners},
      {"split", Effect::kTransient, &FaultInjector::SplitNetwork},
      {"reset", Effect::kTransient, &FaultInjector::BreakConnections},
      {"latency", Effect::kTransient, &FaultInjector::SlowNetwork},
      {"disk-stall", Effect::kTransient, &FaultInjector::StallDisk},
      {"disk-slow", Effect::kTransient, &FaultInjector::SlowDisk},
      {"write-stall", Effect::kTransient, &FaultInjector::BlockCompaction},
      {"starve", Effect::kTransient, &FaultInjector::StarveNode},
      {"clock", Effect::kTransient, &FaultInjector::DisturbClock},
      {"old-map", Effect::kTransient, &FaultInjector::WithholdMaps},
      {"late-maps", Effect::kTransient, &FaultInjector::DelayMaps},
      {"handover", Effect::kTransient, &FaultInjector::HandOverMaster},
      {"detach", Effect::kTransient, &FaultInjector::DetachLeaf},
      {"remove", Effect::kTransient, &FaultInjector::RemoveLeaf},
      {"old-disk", Effect::kDiskDamage, &FaultInjector::RestoreOldDisk},
      {"old-disk-power-all", Effect::kDiskDamage, &FaultInjector::RestoreOldDiskAfterPowerLoss},
      {"old-disk-kill-pair", Effect::kDiskDamage, &FaultInjector::RestoreOldDiskAfterLossOfPair},
      {"old-disk-only-copy", Effect::kDiskDamage, &FaultInjector::RestoreOldDiskOfOnlyCopy},
      {"empty-disk", Effect::kDiskDamage, &FaultInjector::EraseDisk},
      {"empty-disk-only-copy", Effect::kDiskDamage, &FaultInjector::EraseDiskOfOnlyCopy},
      {"corrupt-disk", Effect::kDiskDamage, &FaultInjector::CorruptDisk},
  };
  return faults;
}

std::vector<std::string> FaultInjector::GetFaultNames() {
  std::vector<std::string> names;
  for (const Fault& fault : GetFaults()) names.emplace_back(fault.name);
  return names;
}

FaultInjector::FaultInjector(SimulatedCluster* cluster, const std::vector<std::string>& fault_names)
    : cluster_(cluster) {
  for (const Fault& fault : GetFaults()) {
    if (fault_names.empty() || std::ranges::count(fault_names, fault.name) != 0) {
      faults_.push_back(&fault);
    }
  }
}

Status FaultInjector::RunEpisode() {
  std::vector<const Fault*> drawn(1 + DrawIndex(4));
  for (const Fault*& fault : drawn) fault = faults_[DrawIndex(faults_.size())];
  std::ranges::stable_partition(
      drawn, [](const Fault* fault) { return fault->effect == Effect::kDiskDamage; });
  const bool damages_disk = drawn.front()->effect == Effect::kDiskDamage;
  if (damages_disk || DrawIndex(2) == 0) {
    // A verdict that the master has reached may not be in the map yet.
    TL_RETURN_IF_ERROR(cluster_->WaitUntilHealthy());
    cluster_->RunFor(seconds(1));
    TL_RETURN_IF_ERROR(cluster_->WaitUntilHealthy());
  }
  for (SimulatedNode& node : cluster_->nodes()) {
    if (!old_images_.contains(node.name()) || DrawIndex(2) == 0) {
      old_images_[node.name()] = node.disk().CaptureImage();
    }
  }
  cluster_->RunFor(cluster_->simulator().DrawDuration({}, milliseconds(300)));

  for (size_t i = 0; i < drawn.size(); ++i) {
    const Fault& fault = *drawn[i];
    if (fault.effect == Effect::kDiskDamage && (i != 0 || cluster_->DescribeUnhealthiness())) {
      continue;
    }
    if (fault.effect == Effect::kRestart && !is_restart_allowed_) continue;
    spdlog::info("fault: {}", fault.name);
    (this->*fault.inject)();
    // Short gaps hit the steps of a failover, long ones the recovery.
    const std::array<Duration, 3> max_gaps = {milliseconds(10), milliseconds(900), seconds(3)};
    cluster_->RunFor(cluster_->simulator().DrawDuration({}, max_gaps[DrawIndex(max_gaps.size())]));
  }
  if (!cluster_->WaitUntil([this] { return active_fault_count_ == 0; })) {
    return MakeError(errors::kInternal, "a fault did not end");
  }
  spdlog::info("all faults have ended");
  cluster_->SetTerminationAllowed(false);
  for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
  TL_RETURN_IF_ERROR(UndoOperatorChanges());
  if (damages_disk) {
    TL_RETURN_IF_ERROR(cluster_->WaitUntilHealthy());
    cluster_->RunFor(seconds(1));
  }
  spared_names_.clear();
  is_restart_allowed_ = true;
  return OkStatus();
}

void FaultInjector::KillNode() {
  SimulatedNode& node = DrawNode();
  node.Kill();
  RestartLater(node);
}

void FaultInjector::KillMaster() {
  SimulatedNode* master = cluster_->FindNode(cluster_->GetMap().state().master_id());
  if (master == nullptr) return;
  DrawIndex(2) == 0 ? master->Kill() : master->LosePower();
  RestartLater(*master);
}

void FaultInjector::KillPair() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  for (SimulatedNode* node : {&leaf, cluster_->FindPartner(leaf)}) {
    if (node == nullptr || spared_names_.contains(node->name())) continue;
    node->LosePower();
    RestartLater(*node);
  }
}

void FaultInjector::CutPower() {
  SimulatedNode& node = DrawNode();
  node.LosePower();
  RestartLater(node);
}

void FaultInjector::CutAllPower() {
  if (!spared_names_.empty()) return;
  for (SimulatedNode& node : cluster_->nodes()) {
    node.LosePower();
    RestartLater(node);
  }
}

void FaultInjector::StopGracefully() {
  SimulatedNode& node = DrawNode();
  node.RequestStop();
  // As a service manager would, this kills a node that has not stopped in time.
  EndLater([&node] {
    node.Kill();
    node.Start().IgnoreError();
  });
}

void FaultInjector::FailDisk() {
  SimulatedNode& node = DrawNode();
  cluster_->SetTerminationAllowed(true);
  node.disk().SetFault(DrawIndex(2) == 0 ? SimulatedDisk::Fault::kFull
                                         : SimulatedDisk::Fault::kSyncFails);
  EndLater([&node] {
    node.disk().SetFault(SimulatedDisk::Fault::kNone);
    node.Kill();
    node.Start().IgnoreError();
  });
}

void FaultInjector::PauseNode() {
  SimulatedNode& node = DrawNode();
  node.SetPaused(true);
  EndLater([&node] { node.SetPaused(false); });
}

void FaultInjector::IsolateNode() {
  const SimulatedNode& node = DrawNode();
  cluster_->fabric().SetIsolated(node.name(), true);
  EndLater([this, &node] { cluster_->fabric().SetIsolated(node.name(), false); });
}

void FaultInjector::BlockOneDirection() {
  const SimulatedNode& node = DrawNode();
  const bool is_outbound = DrawIndex(2) == 0;
  const bool blocks_all = DrawIndex(2) == 0;
  for (const SimulatedNode& other : cluster_->nodes()) {
    if (!blocks_all && DrawIndex(2) == 0) continue;
    is_outbound ? Block(node, other) : Block(other, node);
  }
}

void FaultInjector::SeparatePartners() {
  const SimulatedNode& leaf = DrawNode(cluster_->leaves());
  if (const SimulatedNode* partner = cluster_->FindPartner(leaf)) Block(leaf, *partner);
}

void FaultInjector::SplitNetwork() {
  if (!spared_names_.empty()) return;
  std::array<std::vector<std::string>, 2> sides;
  for (const SimulatedNode& node : cluster_->nodes()) sides[DrawIndex(2)].push_back(node.name());
  const auto set_blocked = [this, sides](bool is_blocked) {
    for (const std::string& left : sides[0]) {
      for (const std::string& right : sides[1]) {
        cluster_->fabric().SetBlocked(left, right, is_blocked);
        cluster_->fabric().SetBlocked(right, left, is_blocked);
      }
    }
  };
  set_blocked(true);
  EndLater([set_blocked] { set_blocked(false); });
}

void FaultInjector::BreakConnections() {
  const SimulatedNode& node = DrawNode();
  for (const SimulatedNode& other : cluster_->nodes()) {
    if (DrawIndex(2) == 0) cluster_->fabric().BreakConnections(node.name(), other.name());
  }
}

void FaultInjector::SlowNetwork() {
  cluster_->fabric().SetLatency(milliseconds(1), milliseconds(1 + DrawIndex(80)));
  EndLater([this] { cluster_->fabric().SetLatency(microseconds(50), microseconds(500)); });
}

void FaultInjector::StallDisk() {
  SimulatedNode& node = DrawNode();
  node.disk().SetStalled(true);
  EndLater([&node] { node.disk().SetStalled(false); });
}

void FaultInjector::SlowDisk() {
  SimulatedNode& node = DrawNode();
  node.disk().SetExtraLatency(milliseconds(1 + DrawIndex(100)));
  EndLater([&node] { node.disk().SetExtraLatency({}); });
}

void FaultInjector::BlockCompaction() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  leaf.disk().SetCompactionBlocked(true);
  EndLater([&leaf] { leaf.disk().SetCompactionBlocked(false); });
}

void FaultInjector::StarveNode() {
  SimulatedNode& node = DrawNode();
  EndLater(PauseRepeatedly(cluster_->simulator(), node, milliseconds(50 + DrawIndex(500)),
                           milliseconds(20)));
}

void FaultInjector::DisturbClock() {
  simulated_io::Host& host = DrawNode().host();
  host.ShiftWallClock(cluster_->simulator().DrawDuration(-seconds(3600), seconds(3600)));
  host.SetClockRate(0.99 + 0.0001 * static_cast<double>(DrawIndex(201)));
}

void FaultInjector::WithholdMaps() { WithholdMapsFrom(DrawNode()); }

// The nodes then judge each other's messages by different versions of the map.
void FaultInjector::DelayMaps() {
  for (SimulatedNode& node : cluster_->nodes()) {
    if (!spared_names_.contains(node.name()) && DrawIndex(2) == 0) WithholdMapsFrom(node);
  }
}

void FaultInjector::WithholdMapsFrom(SimulatedNode& node) {
  node.SetMapWithheld(true);
  EndLater([&node] { node.SetMapWithheld(false); });
}

void FaultInjector::HandOverMaster() {
  SimulatedNode& node = *cluster_->aggregators()[DrawIndex(cluster_->aggregators().size())];
  if (node.is_running()) node.control().BecomeMaster(/*force=*/false, [](const Status&) {});
}

void FaultInjector::DetachLeaf() {
  const SimulatedNode& leaf = DrawNode(cluster_->leaves());
  if (undo_actions_.try_emplace(leaf.name(), NodeChange::ATTACH).second) {
    SubmitNodeChange(NodeChange::DETACH, leaf);
  }
}

void FaultInjector::RemoveLeaf() {
  const SimulatedNode& leaf = DrawNode(cluster_->leaves());
  if (spared_names_.empty() && undo_actions_.try_emplace(leaf.name(), NodeChange::ADD).second) {
    SubmitNodeChange(NodeChange::REMOVE, leaf);
  }
}

void FaultInjector::RestoreOldDisk() { RestartWithOldDisk(DrawNode()); }

void FaultInjector::RestoreOldDiskAfterPowerLoss() {
  RestoreOldDisk();
  CutAllPower();
}

void FaultInjector::RestoreOldDiskAfterLossOfPair() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  RestartWithOldDisk(leaf);
  if (SimulatedNode* partner = cluster_->FindPartner(leaf)) {
    partner->LosePower();
    RestartLater(*partner);
  }
  DisturbAggregators();
}

// Unless the witnesses have the records, the leaf must refuse service until it has its current
// disk.
void FaultInjector::RestoreOldDiskOfOnlyCopy() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  SimulatedNode* partner = cluster_->FindPartner(leaf);
  if (partner == nullptr) return;
  partner->Kill();
  cluster_->RunFor(seconds(1));
  const SimulatedDisk::Image old_image =
      DrawIndex(2) == 0 ? old_images_.at(leaf.name()) : leaf.disk().CaptureImage();
  const Status status = WriteEveryPartition();
  RestartLater(*partner);
  if (!status.ok()) return;
  const BootId boot_id = leaf.boot_id();
  leaf.Kill();
  SimulatedDisk::Image current_image = leaf.disk().CaptureImage();
  leaf.disk().RestoreImage(old_image);
  cluster_->StartNode(leaf);
  DisturbAggregators();
  RestoreCurrentDiskLater(leaf, boot_id, std::move(current_image), cluster_->now() + seconds(30));
}

void FaultInjector::RestoreCurrentDiskLater(SimulatedNode& leaf, BootId boot_id,
                                            SimulatedDisk::Image image, Duration deadline) {
  EndLater([this, &leaf, boot_id, image = std::move(image), deadline]() mutable {
    bool needs_image = false;
    bool has_only_copy_of_later_writes = false;
    for (const topology::Partition& partition : cluster_->GetMap().state().partitions()) {
      const topology::Copy* copy = FindCopy(partition, leaf.id());
      if (copy == nullptr || !copy->in_sync()) continue;
      needs_image |= copy->boot_id() == boot_id;
      has_only_copy_of_later_writes |=
          copy->boot_id() != boot_id &&
          std::ranges::count_if(partition.copies(), &topology::Copy::in_sync) == 1;
    }
    if (!needs_image) return;
    // The `image` is stale for the partitions that have recovered without it.
    if (has_only_copy_of_later_writes && cluster_->now() < deadline)
      return RestoreCurrentDiskLater(leaf, boot_id, std::move(image), deadline);
    leaf.Kill();
    leaf.disk().RestoreImage(image);
    leaf.Start().IgnoreError();
  });
}

void FaultInjector::EraseDisk() {
  SimulatedNode& node = DrawDamagedNode();
  node.disk().RestoreImage({});
  old_images_.erase(node.name());
  is_restart_allowed_ = false;
}

// Only the witnesses have the writes that the partner has missed.
void FaultInjector::EraseDiskOfOnlyCopy() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  SimulatedNode* partner = cluster_->FindPartner(leaf);
  const auto& voter_ids = cluster_->GetMap().state().voter_ids();
  // The loss of two voters can leave the cluster without a master.
  if (partner == nullptr ||
      cluster_->options().witness_log_limit < replication::kDefaultWitnessLogLimit ||
      (std::ranges::count(voter_ids, leaf.id()) != 0 &&
       std::ranges::count(voter_ids, partner->id()) != 0)) {
    return;
  }
  partner->Kill();
  cluster_->RunFor(cluster_->simulator().DrawDuration(seconds(1), seconds(4)));
  const Status status = WriteEveryPartition();
  RestartLater(*partner);
  if (!status.ok()) return;
  spared_names_ = {leaf.name(), partner->name()};
  leaf.LosePower();
  leaf.disk().RestoreImage({});
  old_images_.erase(leaf.name());
  is_restart_allowed_ = false;
  RestartLater(leaf);
}

// The stale partner returns just when the leaf fails, and races with the leaf's own return.
void FaultInjector::ExchangePartners() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  SimulatedNode* partner = cluster_->FindPartner(leaf);
  if (partner == nullptr || spared_names_.contains(partner->name())) return;
  partner->Kill();
  cluster_->RunFor(cluster_->simulator().DrawDuration({}, seconds(1)));
  if (DrawIndex(2) == 0) {
    leaf.LosePower();
    RestartLater(leaf);
  } else {
    leaf.SetPaused(true);
    EndLater([&leaf] { leaf.SetPaused(false); });
  }
  partner->Start().IgnoreError();
}

// A solo leaf pauses, and its partner is cut off during the takeover. The leaf returns with the map
// that it had before the nomination.
void FaultInjector::CancelTakeover() {
  SimulatedNode& leaf = DrawNode(cluster_->leaves());
  SimulatedNode* partner = cluster_->FindPartner(leaf);
  if (partner == nullptr || spared_names_.contains(partner->name())) return;
  partner->Kill();
  cluster_->RunFor(cluster_->simulator().DrawDuration({}, seconds(1)));
  Block(leaf, *partner);
  partner->Start().IgnoreError();
  cluster_->RunFor(cluster_->simulator().DrawDuration({}, milliseconds(400)));
  leaf.SetMapWithheld(true);
  leaf.SetPaused(true);
  cluster_->RunFor(cluster_->simulator().DrawDuration(milliseconds(500), milliseconds(1500)));
  cluster_->fabric().SetIsolated(partner->name(), true);
  cluster_->RunFor(cluster_->simulator().DrawDuration({}, seconds(2)));
  cluster_->fabric().SetIsolated(partner->name(), false);
  leaf.SetPaused(false);
  WithholdMapsFrom(leaf);
}

void FaultInjector::CorruptDisk() {
  SimulatedDisk& disk = DrawDamagedNode().disk();
  // A node whose identity or rows cannot be read refuses to start, which is an empty disk's case.
  std::vector<std::pair<std::string, uint64_t>> blocks;
  for (const auto& [path, contents] : disk.CaptureImage().files) {
    if (path.ends_with("/identity") || path.find("/rows") != std::string::npos) continue;
    for (const auto& [index, block] : contents.blocks) {
      const uint64_t offset = index * io::kBlockSize + DrawIndex(64);
      if (offset < contents.size) blocks.emplace_back(path, offset);
    }
  }
  if (blocks.empty()) return;
  const auto& [path, offset] = blocks[DrawIndex(blocks.size())];
  spdlog::info("corrupting {} at offset {}", path, offset);
  disk.CorruptByte(path, offset);
}

SimulatedNode& FaultInjector::DrawNode(const std::vector<SimulatedNode*>& nodes) {
  std::vector<SimulatedNode*> candidates = nodes;
  std::erase_if(candidates, [&](auto* node) { return spared_names_.contains(node->name()); });
  if (candidates.empty()) candidates = cluster_->aggregators();
  SimulatedNode& node = *candidates[DrawIndex(candidates.size())];
  spdlog::info("fault target: {}", node.name());
  return node;
}

SimulatedNode& FaultInjector::DrawNode() {
  return DrawNode(DrawIndex(3) == 0 ? cluster_->aggregators() : cluster_->leaves());
}

SimulatedNode& FaultInjector::DrawDamagedNode() {
  SimulatedNode& node = DrawNode();
  spared_names_.insert(node.name());
  if (const SimulatedNode* partner = cluster_->FindPartner(node)) {
    spared_names_.insert(partner->name());
  }
  node.Kill();
  RestartLater(node);
  return node;
}

void FaultInjector::RestartWithOldDisk(SimulatedNode& node) {
  node.Kill();
  node.disk().RestoreImage(old_images_.at(node.name()));
  RestartLater(node);
}

void FaultInjector::DisturbAggregators() {
  for (SimulatedNode* node : cluster_->aggregators()) {
    const size_t kind = DrawIndex(4);
    if (kind == 0) {
      node->Kill();
      cluster_->StartNode(*node);
    } else if (kind == 1) {
      node->SetPaused(true);
      EndLater([node] { node->SetPaused(false); });
    }
  }
}

Status FaultInjector::WriteEveryPartition() {
  std::vector<test_support::Step> steps;
  steps.reserve(cluster_->options().partition_count);
  for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
    steps.push_back({test_support::Step::Kind::kDelete, id, "unused"});
  }
  return cluster_->RunClient(cluster_->GetAggregator(0), [steps](access::DataClient& client) {
    return test_support::RunScript(*client.CreateSession(), steps).status();
  });
}

void FaultInjector::EndLater(Task undo) {
  // Below the failure timeout, around it, and beyond the delays of voter and spare replacement.
  const std::array<Duration, 5> max_durations = {milliseconds(300), seconds(1), seconds(2),
                                                 seconds(5), seconds(14)};
  const Duration duration = cluster_->simulator().DrawDuration(
      milliseconds(1), max_durations[DrawIndex(max_durations.size())]);
  ++active_fault_count_;
  cluster_->simulator().Schedule(duration, [this, undo = std::move(undo)]() mutable {
    undo();
    --active_fault_count_;
  });
}

void FaultInjector::RestartLater(SimulatedNode& node) {
  // A start that meets a failing disk is repeated when the episode ends.
  EndLater([&node] { node.Start().IgnoreError(); });
}

void FaultInjector::Block(const SimulatedNode& source, const SimulatedNode& target) {
  if (&source == &target || spared_names_.contains(source.name()) ||
      spared_names_.contains(target.name())) {
    return;
  }
  cluster_->fabric().SetBlocked(source.name(), target.name(), true);
  EndLater([this, &source, &target] {
    cluster_->fabric().SetBlocked(source.name(), target.name(), false);
  });
}

void FaultInjector::SubmitNodeChange(NodeChange::Action action, const SimulatedNode& leaf) {
  SimulatedNode& aggregator = *cluster_->aggregators()[DrawIndex(cluster_->aggregators().size())];
  if (!aggregator.is_running() || aggregator.is_paused()) return;
  topology::MapChange change;
  change.mutable_node()->set_action(action);
  change.mutable_node()->add_nodes(leaf.name());
  aggregator.control().SubmitChange(std::move(change), [](const Status&) {});
  EndLater([] {});
}

Status FaultInjector::UndoOperatorChanges() {
  if (undo_actions_.empty()) return OkStatus();
  // A command that a fault has delayed must not arrive after its reversal.
  cluster_->RunFor(seconds(2));
  std::vector<topology::MapChange> changes;
  for (const auto& [name, action] : std::exchange(undo_actions_, {})) {
    topology::NodeChange& change = *changes.emplace_back().mutable_node();
    change.set_action(action);
    change.add_nodes(name);
  }
  changes.emplace_back().mutable_rebalance();
  for (const topology::MapChange& change : changes) {
    const bool is_answered = cluster_->WaitUntil([&] {
      const Status status = cluster_->SubmitChange(cluster_->GetAggregator(0), change);
      return status.ok() || HasErrorCode(status, errors::kInvalidArgument);
    });
    if (!is_answered) return MakeError(errors::kInternal, "no master has taken over");
  }
  return OkStatus();
}

}  // namespace twinleaf::simulation
