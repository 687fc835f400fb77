#include "tests/unit/replication/test_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "replication/open_replicated_log.h"
#include "tests/support/simulated_storage/memory_row_store.h"

namespace twinleaf::replication {
namespace {

using std::chrono::milliseconds;
using topology::LeafLookup;
using topology::Partition;

std::string GetAddress(NodeId id) { return TestCluster::GetHostName(id) + ":1"; }

}  // namespace

TestNode::TestNode(TestCluster* cluster, NodeId id, topology::ClusterMapPointer saved_map)
    : process(&cluster->GetHost(id)),
      environment(process.CreateLoop("shard", io::Runtime::Priority::kNormal)),
      boot_id(cluster->simulator.random()() | 1),
      messenger({id, boot_id, 1, GetAddress(id)}),
      transport(messenger.AddShard(0, environment)),
      control(&cluster->master, environment.loop, id, boot_id, std::move(saved_map)) {
  messenger.SetClusterVersion(cluster->options.active_version);
  TL_CHECK(messenger.Listen(environment).ok());
  for (const topology::Node& node : cluster->master.map()->state().nodes()) {
    messenger.SetNodeAddress(node.id(), GetAddress(node.id()));
  }
}

Status TestNode::OpenWitness(TestCluster* cluster) {
  const io::Environment witness_environment =
      process.CreateLoop("witness", io::Runtime::Priority::kNormal);
  witness_control.emplace(&cluster->master, witness_environment.loop, control.GetNodeId(), boot_id,
                          control.GetMap());
  const WitnessOptions options{.log_limit = cluster->options.witness_log_limit,
                               .max_segment_size = 128 << 10,
                               .get_free_disk_size = [cluster, id = control.GetNodeId()] {
                                 return cluster->full_witness_ids.contains(id) ? 0 : UINT64_MAX;
                               }};
  TL_ASSIGN_OR_RETURN(witness,
                      WitnessServer::Open(witness_environment,
                                          messenger.AddShard(kWitnessShard, witness_environment),
                                          &*witness_control, "/data", options));
  return OkStatus();
}

TestLeaf::TestLeaf(TestCluster* cluster, NodeId id, topology::ClusterMapPointer saved_map)
    : TestNode(cluster, id, std::move(saved_map)),
      cluster_(cluster),
      workload_timer_(environment.loop) {}

Status TestLeaf::Open() {
  TL_RETURN_IF_ERROR(OpenWitness(cluster_));
  TL_ASSIGN_OR_RETURN(store, simulated_storage::OpenMemoryRowStore("/data/rows", environment));
  Options options = cluster_->options.replication;
  if (!cluster_->options.row_copying_leaf_ids.contains(control.GetNodeId())) {
    const io::Environment copy_environment =
        process.CreateLoop("copy", io::Runtime::Priority::kNormal);
    copy_transport = messenger.AddShard(kCopyShard, copy_environment);
    options.snapshot_budget = std::make_shared<SnapshotBudget>(options.leaf_memory_size);
    options.copy_service =
        &copy_service.emplace(copy_environment, copy_transport, options.snapshot_budget);
  }
  TL_ASSIGN_OR_RETURN(log, OpenReplicatedLog(environment, transport, &control, store.get(),
                                             std::string(TestCluster::kLogDirectory), options));
  log->SetObserver(this);
  RunWorkload();
  return OkStatus();
}

bool TestLeaf::IsServing(PartitionId partition) const {
  return IsStarted(partition) && log->HasLease(partition);
}

topology::CopyStatus TestLeaf::GetCopyStatus(PartitionId partition) {
  topology::NodeStatus status;
  control.status_provider(status);
  const auto copy =
      std::ranges::find(status.copies(), partition, &topology::CopyStatus::partition_id);
  return copy == status.copies().end() ? topology::CopyStatus() : *copy;
}

void TestLeaf::HandlePrimaryStarted(PartitionId partition, Epoch) {
  TL_CHECK(!IsStarted(partition));
  HistoryChecker& checker = cluster_->checkers[partition];
  const WriteId last_write = checker.ReadLastWrite(*store);
  partitions_[partition] = {last_write, std::pair(last_write, checker.write_count())};
  AnswerClients(partition);
}

void TestLeaf::HandlePrimaryStopped(PartitionId partition) {
  abandoned_write_count += static_cast<int>(partitions_.at(partition).pending_writes.size());
  partitions_.erase(partition);
}

void TestLeaf::HandleCommitted(PartitionId partition, Lsn) { AnswerClients(partition); }

void TestLeaf::HandleDrainRequested(PartitionId partition, Task drained) {
  partitions_.at(partition).is_draining = true;
  environment.loop->StartTimer(cluster_->simulator.DrawDuration({}, milliseconds(20)),
                               std::move(drained));
}

void TestLeaf::AnswerClients(PartitionId partition) {
  StartedPartition& started = partitions_.at(partition);
  HistoryChecker& checker = cluster_->checkers[partition];
  const WriteId visible_write = checker.ReadLastWrite(*store);
  if (!log->HasLease(partition)) return;
  const LogPosition committed = log->GetCommittedPosition(partition);
  cluster_->tracker->RecordPosition(partition, committed);
  for (auto& pending = started.pending_writes;
       !pending.empty() && pending.front().first <= committed.lsn; pending.pop_front()) {
    checker.RecordAcknowledgement(pending.front().second);
    ++acknowledgement_count;
  }
  checker.RecordRead(visible_write);
  ++read_count;
  if (const auto refusals = std::exchange(started.refusals, std::nullopt)) {
    checker.CheckContents(*store);
    checker.RecordRefusals(refusals->first, refusals->second);
  }
}

void TestLeaf::RunWorkload() {
  std::mt19937_64& random = *environment.random;
  for (auto& [partition, started] : partitions_) {
    AnswerClients(partition);
    if (!cluster_->is_writing || started.is_draining || started.pending_writes.size() >= 8)
      continue;
    for (uint64_t count = random() % 3; count > 0; --count) {
      std::string batch;
      started.last_write = cluster_->checkers[partition].CreateWrite(
          started.last_write, random() % cluster_->options.max_value_size, &batch);
      const Lsn lsn =
          random() % 4 == 0 ? log->AppendLazily(partition, batch) : log->Append(partition, batch);
      started.pending_writes.emplace_back(lsn, started.last_write);
    }
  }
  workload_timer_.Start(cluster_->simulator.DrawDuration({}, cluster_->options.max_write_interval),
                        [this] { RunWorkload(); });
}

TestCluster::TestCluster(const ClusterOptions& cluster_options)
    : options(cluster_options), simulator(options.seed), master(&simulator) {
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels();
  for (NodeId id = 1; id <= options.leaf_count; ++id) master.AddNode(id, topology::Node::LEAF);
  master.AddNode(kAggregatorId, topology::Node::AGGREGATOR);
  master.AddNode(kDownAggregatorId, topology::Node::AGGREGATOR);
  down_aggregator_ = std::make_unique<TestNode>(this, kDownAggregatorId, master.map());
  down_tracker_.emplace(down_aggregator_->transport, &down_aggregator_->control);
  master.RegisterBoot(kDownAggregatorId, down_aggregator_->boot_id);
  master.SetDown(kDownAggregatorId, true);
  RestartAggregator();
  for (NodeId id = 1; id <= options.leaf_count; ++id) {
    saved_maps_[id] = master.map();
    StartLeaf(id);
  }
  RunFor(milliseconds(10));
  for (PartitionId id = 0; id < options.partition_count; ++id) {
    checkers.emplace_back(id, &violations);
    master.AddPartition({1 + id % 2, 2 - id % 2});
  }
  RemoveTerminatedLeaves();
}

TestCluster::~TestCluster() {
  for (NodeId id = 1; id <= options.leaf_count; ++id) KillLeaf(id);
  aggregator_->process.Kill();
  down_aggregator_->process.Kill();
}

bool TestCluster::IsInSync(PartitionId id, NodeId node_id) const {
  const topology::Copy* copy = topology::FindCopy(GetPartition(id), node_id);
  return copy != nullptr && copy->in_sync();
}

void TestCluster::StartLeaf(NodeId id) {
  if (leaves_[id] != nullptr) return;
  leaves_[id] = std::make_unique<TestLeaf>(this, id, saved_maps_[id]);
  if (!leaves_[id]->Open().ok()) KillLeaf(id);
}

void TestCluster::KillLeaf(NodeId id) { StopLeaf(id, /*loses_power=*/false); }
void TestCluster::CutPower(NodeId id) { StopLeaf(id, /*loses_power=*/true); }

void TestCluster::StopLeaf(NodeId id, bool loses_power) {
  TestLeaf* leaf = GetLeaf(id);
  if (leaf == nullptr) return;
  saved_maps_[id] = leaf->control.GetMap();
  loses_power ? leaf->process.LosePower() : leaf->process.Kill();
  leaves_[id] = nullptr;
}

void TestCluster::RemoveTerminatedLeaves() {
  for (const auto& [id, leaf] : leaves_) {
    if (leaf != nullptr && !leaf->process.termination_reason().ok()) KillLeaf(id);
  }
  simulator.Schedule(milliseconds(10), [this] { RemoveTerminatedLeaves(); });
}

void TestCluster::RestartAggregator(topology::ClusterMapPointer saved_map) {
  if (saved_map == nullptr) saved_map = master.map();
  if (aggregator_ != nullptr) aggregator_->process.Kill();
  aggregator_ = nullptr;
  aggregator_ = std::make_unique<TestNode>(this, kAggregatorId, std::move(saved_map));
  TL_CHECK(aggregator_->OpenWitness(this).ok());
  master.RegisterBoot(kAggregatorId, aggregator_->boot_id);
  tracker.emplace(aggregator_->transport, &aggregator_->control);
  copy_checker.emplace(aggregator_->environment, aggregator_->transport, &aggregator_->control);
}

void TestCluster::SetBlocked(NodeId source, NodeId target, bool is_blocked) {
  simulator.fabric().SetBlocked(GetHostName(source), GetHostName(target), is_blocked);
}

TestCluster::DiskImage TestCluster::CaptureDisk(NodeId id) {
  const TestLeaf* leaf = GetLeaf(id);
  return {GetHost(id).disk().CaptureImage(),
          leaf != nullptr ? leaf->control.GetMap() : saved_maps_[id]};
}

void TestCluster::RestoreDisk(NodeId id, const DiskImage& image) {
  KillLeaf(id);
  GetHost(id).disk().RestoreImage(image.files);
  saved_maps_[id] = image.map;
}

std::vector<std::string> TestCluster::ListSegments(NodeId id) {
  std::vector<std::string> paths = GetHost(id).disk().ListFiles();
  std::erase_if(paths, [](const std::string& path) {
    return !path.starts_with(kLogDirectory) || !path.ends_with(".log");
  });
  return paths;
}

bool TestCluster::RequestMove(PartitionId id, NodeId target) {
  return master.ApplyRule(id, std::bind_front(topology::RequestMove, target));
}

bool TestCluster::AddCopy(PartitionId id, NodeId node_id) {
  return master.ApplyRule(id, [&](LeafLookup, Partition* partition) {
    return topology::AddCopy({node_id, 0}, partition);
  });
}

bool TestCluster::RemoveCopy(PartitionId id, NodeId node_id) {
  return master.ApplyRule(id, std::bind_front(topology::RemoveCopy, node_id));
}

bool TestCluster::AcceptDataLoss(PartitionId id, NodeId node_id) {
  checkers[id].AcceptLoss();
  return master.ApplyRule(id, std::bind_front(topology::AcceptDataLoss, node_id));
}

bool TestCluster::WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  return simulator.RunUntil(condition, timeout);
}

bool TestCluster::WaitForWrites(Duration timeout) {
  std::vector<WriteId> first_writes;
  first_writes.reserve(checkers.size());
  for (const HistoryChecker& checker : checkers) first_writes.push_back(checker.write_count());
  return WaitUntil(
      [&] {
        return std::ranges::equal(checkers, first_writes, std::greater_equal(),
                                  &HistoryChecker::newest_seen_write);
      },
      timeout);
}

bool TestCluster::IsHealthy() {
  for (PartitionId id = 0; id < options.partition_count; ++id) {
    const Partition& partition = GetPartition(id);
    for (const topology::Copy& copy : partition.copies()) {
      const TestLeaf* leaf = GetLeaf(copy.node_id());
      if (leaf == nullptr || !copy.in_sync() || copy.boot_id() != leaf->boot_id) return false;
    }
    if (!GetLeaf(partition.primary_node_id())->IsServing(id) || !partition.is_primary_started() ||
        partition.move_target_node_id() != 0) {
      return false;
    }
  }
  return true;
}

bool TestCluster::Converge() {
  if (!WaitUntil([this] { return IsHealthy(); }) || !WaitForWrites(milliseconds(3000)))
    return false;
  is_writing = false;
  const bool is_converged = WaitUntil([this] {
    for (PartitionId id = 0; id < options.partition_count; ++id) {
      for (const topology::Copy& copy : GetPartition(id).copies()) {
        TestLeaf* leaf = GetLeaf(copy.node_id());
        if (leaf == nullptr ||
            checkers[id].ReadLastWrite(*leaf->store) != checkers[id].newest_seen_write()) {
          return false;
        }
      }
    }
    return IsHealthy();
  });
  for (PartitionId id = 0; is_converged && id < options.partition_count; ++id) {
    for (const topology::Copy& copy : GetPartition(id).copies()) {
      checkers[id].CheckContents(*GetLeaf(copy.node_id())->store);
    }
  }
  is_writing = true;
  return is_converged;
}

}  // namespace twinleaf::replication
