#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "tests/unit/replication/test_cluster.h"

namespace twinleaf::replication {
namespace {

using simulated_io::SimulatedDisk;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::IsEmpty;

constexpr NodeId kLeafCount = 4;
constexpr PartitionId kPartitionCount = 3;
constexpr int kStepCount = 40;

ClusterOptions DrawOptions(uint64_t seed) {
  std::mt19937_64 random(seed);
  ClusterOptions options{
      .seed = seed, .leaf_count = kLeafCount, .partition_count = kPartitionCount};
  options.max_write_interval = milliseconds(random() % 4 == 0 ? 10 : 60);
  options.max_value_size = random() % 8 == 0 ? 20'000 : 100;
  options.replication.checkpoint_log_size = (64 << 10) << random() % 5;
  options.replication.max_retained_log_size = (128 << 10) << random() % 7;
  options.replication.max_segment_size = (32 << 10) << random() % 3;
  options.replication.max_cached_size = (4 << 10) << random() % 10;
  if (random() % 3 == 0) options.row_copying_leaf_ids = {1 + random() % kLeafCount};
  return options;
}

// Applies random faults, which overlap freely, then heals them all.
class FaultSchedule {
 public:
  explicit FaultSchedule(const ClusterOptions& options) : cluster_(options) {}

  TestCluster& cluster() { return cluster_; }
  std::string FormatTrace() const {
    return fmt::format("{}\n{}", fmt::join(trace_, "\n"),
                       cluster_.master.map()->state().DebugString());
  }

  // Returns whether the cluster has recovered.
  bool Run() {
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      cluster_.GetHost(id).SetClockRate(0.96 + 0.01 * static_cast<double>(Draw(9)));
      images_[id] = cluster_.CaptureDisk(id);
    }
    if (Draw(4) == 0) cluster_.simulator.fabric().SetLatency(milliseconds(1), milliseconds(30));
    if (Draw(2) == 0) cluster_.master.SetVoters({1, 3, TestCluster::kAggregatorId});
    for (int step = 0; step < kStepCount; ++step) {
      ApplyAction(1 + Draw(kLeafCount), 1 + Draw(kLeafCount), Draw(kPartitionCount));
      cluster_.RunFor(cluster_.simulator.DrawDuration({}, milliseconds(Draw(2) == 0 ? 30 : 1500)));
    }
    Heal();
    return cluster_.Converge();
  }

 private:
  uint64_t Draw(uint64_t count) { return cluster_.simulator.random()() % count; }

  void Trace(std::string_view action, NodeId id) {
    spdlog::info("{} {}", action, id);
    trace_.push_back(
        fmt::format("{} ms: {} {}", cluster_.simulator.now() / milliseconds(1), action, id));
  }

  void ApplyAction(NodeId id, NodeId other_id, PartitionId partition) {
    switch (Draw(17)) {
      case 0:
      case 1:
        return StopLeaf(id);
      case 2:
        return DisturbLeaf(id);
      case 3:
        return DisturbNetwork(id, other_id);
      case 4:
        return DisturbMaster(id);
      case 5:
      case 6:
        return ChangePlacement(partition, id);
      case 7:
        return DamageDisk(id, partition);
      case 8:
        Trace("start", id);
        return cluster_.StartLeaf(id);
      case 9:
        Trace("capture the disk of", id);
        images_[id] = cluster_.CaptureDisk(id);
        return ReleaseRequests();
      case 10:
        return RestartWithOldMaps();
      case 11:
        return MoveToOtherLeaves(partition);
      case 12:
        return LoseSoloLeaf(partition);
      case 13:
        return ExchangeRunningLeaves();
      case 14:
        Trace("fill the witness", id);
        cluster_.full_witness_ids.insert(id);
        return;
      default:
        return Heal();
    }
  }

  void StopLeaf(NodeId id) {
    const bool loses_power = Draw(2) == 0;
    Trace(loses_power ? "cut the power of" : "kill", id);
    loses_power ? cluster_.CutPower(id) : cluster_.KillLeaf(id);
    if (Draw(3) == 0) cluster_.SetSavedMap(id, images_[id].map);
    if (Draw(2) == 0) cluster_.StartLeaf(id);
  }

  void RestartWithOldMaps() {
    const topology::ClusterMapPointer map = images_[1 + Draw(kLeafCount)].map;
    Trace("restart all leaves with map", map->version());
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      cluster_.CutPower(id);
      cluster_.SetSavedMap(id, map);
      cluster_.master.disconnected_node_ids.insert(id);
      cluster_.SetBlocked(id, TestCluster::kAggregatorId, true);
      cluster_.StartLeaf(id);
    }
  }

  void MoveToOtherLeaves(PartitionId partition) {
    Heal();
    Trace("move all copies of partition", partition);
    std::vector<NodeId> sources;
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      if (!cluster_.AddCopy(partition, id) && sources.size() < 2) sources.push_back(id);
    }
    const auto is_healthy = [this] { return cluster_.IsHealthy(); };
    if (!cluster_.WaitUntil(is_healthy)) return;
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      if (std::ranges::count(sources, id) == 0) cluster_.RequestMove(partition, id);
    }
    if (!cluster_.WaitUntil(is_healthy)) return;
    for (const NodeId id : sources) cluster_.RemoveCopy(partition, id);
  }

  void DisturbLeaf(NodeId id) {
    const uint64_t kind = Draw(4);
    Trace(fmt::format("disturbance {} of", kind), id);
    SimulatedDisk& disk = cluster_.GetHost(id).disk();
    if (kind == 0) {
      disk.SetStalled(true);
    } else if (kind == 1) {
      disk.SetFault(Draw(2) == 0 ? SimulatedDisk::Fault::kFull : SimulatedDisk::Fault::kSyncFails);
    } else if (TestLeaf* leaf = cluster_.GetLeaf(id)) {
      leaf->process.SetPaused(true);
    }
  }

  void DisturbNetwork(NodeId id, NodeId other_id) {
    if (id == other_id) other_id = TestCluster::kAggregatorId;
    const uint64_t kind = Draw(3);
    Trace(fmt::format("network fault {} from {} to", kind, id), other_id);
    if (kind == 0) {
      return cluster_.simulator.fabric().BreakConnections(TestCluster::GetHostName(id),
                                                          TestCluster::GetHostName(other_id));
    }
    cluster_.SetBlocked(id, other_id, true);
    if (kind == 1) cluster_.SetBlocked(other_id, id, true);
  }

  void DisturbMaster(NodeId id) {
    const uint64_t kind = Draw(4);
    Trace(fmt::format("master fault {} for", kind), id);
    if (kind == 0) cluster_.master.is_available = false;
    if (kind == 1) cluster_.master.disconnected_node_ids.insert(id);
    if (kind == 2) cluster_.master.uninformed_node_ids.insert(id);
    if (kind == 3) cluster_.master.holds_requests = true;
  }

  void ChangePlacement(PartitionId partition, NodeId id) {
    if (!cluster_.master.is_available) return;
    if (cluster_.AddCopy(partition, id)) {
      Trace(fmt::format("add partition {} to", partition), id);
    } else if (Draw(2) == 0 && cluster_.GetPartition(partition).copies_size() > 2) {
      Trace(fmt::format("remove partition {} from", partition), id);
      cluster_.RemoveCopy(partition, id);
    } else {
      Trace(fmt::format("move partition {} to", partition), id);
      cluster_.RequestMove(partition, id);
    }
  }

  // Destroys data only while another copy is in sync and the master learns of the restart, since
  // anything else can be the loss of the only copy.
  void DamageDisk(NodeId id, PartitionId partition) {
    Heal();
    cluster_.RunFor(seconds(1));
    if (!cluster_.WaitUntil([this] { return cluster_.IsHealthy(); })) return;
    const uint64_t kind = Draw(3);
    Trace(fmt::format("damage {} of", kind), id);
    if (cluster_.GetLeaf(id) == nullptr) return;
    if (kind == 0) return cluster_.GetLeaf(id)->log->ReportCorruption(partition);
    if (kind == 1) {
      cluster_.RestoreDisk(id, images_[id]);
    } else {
      cluster_.KillLeaf(id);
      const std::vector<std::string> paths = cluster_.ListSegments(id);
      cluster_.GetHost(id).disk().CorruptByte(paths[Draw(paths.size())], Draw(8) * 4096 + Draw(60));
    }
    cluster_.StartLeaf(id);
    cluster_.RunFor(milliseconds(5));
  }

  // Only stale copies remain, if any leaf was down.
  void ExchangeRunningLeaves() {
    const NodeId primary_id = cluster_.GetPartition(Draw(kPartitionCount)).primary_node_id();
    Trace("start all leaves but", primary_id);
    Draw(2) == 0 ? cluster_.CutPower(primary_id)
                 : void(cluster_.master.disconnected_node_ids.insert(primary_id));
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      if (id != primary_id) cluster_.StartLeaf(id);
    }
    cluster_.RunFor(milliseconds(600));
  }

  // The primary outlives its replica, and returns with a disk from before or after that.
  void LoseSoloLeaf(PartitionId partition) {
    Heal();
    // A witness refuses records for 10 s after a disk error.
    cluster_.is_writing = false;
    cluster_.RunFor(seconds(11));
    cluster_.is_writing = true;
    const auto is_healthy = [this] { return cluster_.IsHealthy(); };
    if (!cluster_.WaitUntil(is_healthy) || cluster_.GetPartition(partition).copies_size() != 2)
      return;
    const topology::Partition& state = cluster_.GetPartition(partition);
    const NodeId id = state.primary_node_id();
    const NodeId replica_id = state.copies(0).node_id() + state.copies(1).node_id() - id;
    Trace(fmt::format("kill {}, and then restore a stale disk of", replica_id), id);
    TestCluster::DiskImage image = cluster_.CaptureDisk(id);
    cluster_.RunFor(milliseconds(Draw(200)));
    cluster_.KillLeaf(replica_id);
    cluster_.RunFor(milliseconds(1500 + Draw(500)));
    if (Draw(2) == 0) image = cluster_.CaptureDisk(id);
    cluster_.RunFor(milliseconds(Draw(1000)));
    cluster_.RestoreDisk(id, image);
    cluster_.StartLeaf(Draw(2) == 0 ? id : replica_id);
    cluster_.RunFor(milliseconds(Draw(2000)));
    Heal();
    cluster_.WaitUntil(is_healthy);
  }

  void ReleaseRequests() {
    auto requests = std::exchange(cluster_.master.held_requests, {});
    std::ranges::shuffle(requests, cluster_.simulator.random());
    for (const topology::PartitionChanges& request : requests)
      cluster_.master.ApplyRequest(request);
  }

  void Heal() {
    Trace("heal", 0);
    cluster_.simulator.fabric().Heal();
    cluster_.master.is_available = true;
    cluster_.master.holds_requests = false;
    cluster_.master.disconnected_node_ids.clear();
    cluster_.master.uninformed_node_ids.clear();
    cluster_.full_witness_ids.clear();
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      cluster_.GetHost(id).disk().SetStalled(false);
      cluster_.GetHost(id).disk().SetFault(SimulatedDisk::Fault::kNone);
      if (TestLeaf* leaf = cluster_.GetLeaf(id); leaf != nullptr) {
        leaf->process.SetPaused(false);
        if (!leaf->process.termination_reason().ok()) cluster_.KillLeaf(id);
      }
      cluster_.StartLeaf(id);
    }
  }

  TestCluster cluster_;
  std::map<NodeId, TestCluster::DiskImage> images_;
  std::vector<std::string> trace_;
};

uint64_t ReadEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// TWINLEAF_FIRST_SEED and TWINLEAF_SEED_COUNT select other seeds; SPDLOG_LEVEL=info traces.
TEST(RandomFaultTest, HistoryStaysLinearAndClusterRecovers) {
  const uint64_t first_seed = ReadEnvironmentNumber("TWINLEAF_FIRST_SEED", 1);
  const uint64_t seed_count = ReadEnvironmentNumber("TWINLEAF_SEED_COUNT", 40);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    FaultSchedule schedule(DrawOptions(seed));
    const bool is_recovered = schedule.Run();
    ASSERT_THAT(schedule.cluster().violations, IsEmpty()) << "seed " << seed << "\n"
                                                          << schedule.FormatTrace();
    ASSERT_TRUE(is_recovered) << "seed " << seed << "\n" << schedule.FormatTrace();
  }
}

TEST(RandomFaultTest, SeedDeterminesTheRun) {
  FaultSchedule first(DrawOptions(7));
  FaultSchedule second(DrawOptions(7));
  first.Run();
  second.Run();
  EXPECT_EQ(first.cluster().simulator.event_count(), second.cluster().simulator.event_count());
}

}  // namespace
}  // namespace twinleaf::replication
