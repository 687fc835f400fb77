#include "topology/map_delta.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include <random>
#include <set>
#include <utility>

#include "topology/cluster_map.h"
#include "topology/partition_filter.h"

namespace twinleaf::topology {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr int kPartitionCount = 50;

ClusterState CreateState() {
  ClusterState state;
  state.set_cluster_id(7);
  state.set_version(1);
  state.mutable_catalog();
  state.mutable_settings();
  for (int id = 0; id < kPartitionCount; ++id) state.add_partitions();
  return state;
}

void EditRandomly(ClusterState& state, std::mt19937_64& random) {
  state.set_version(state.version() + 1);
  const uint64_t number = 1 + random() % 8;
  switch (random() % 8) {
    case 0: {
      Node node;
      node.set_id(number);
      node.set_boot_id(random());
      return PutNode(state, node);
    }
    case 1:
      return state.mutable_nodes()->DeleteSubrange(0, std::min(state.nodes_size(), 1));
    case 2:
      return state.mutable_partitions(static_cast<int>(number))->set_epoch(random());
    case 3:
      (*state.mutable_catalog()->mutable_entries())[std::to_string(number)] =
          std::to_string(random());
      return state.mutable_catalog()->set_version(state.version());
    case 4:
      state.mutable_catalog()->mutable_entries()->erase(std::to_string(number));
      return;
    case 5:
      state.add_events()->set_map_version(state.version());
      return state.mutable_events()->DeleteSubrange(0, state.events_size() > 2 ? 1 : 0);
    case 6:
      state.mutable_home_leaf_ids()->Resize(kPartitionCount, 1);
      return state.set_home_leaf_ids(0, number);
    default:
      state.set_master_id(number);
      state.set_term(number);
      state.add_voter_ids(number);
      state.add_removed_nodes()->set_id(number);
      return state.mutable_settings()->set_spare_delay_seconds(number);
  }
}

TEST(MapDeltaTest, ReproducesEveryLaterVersion) {
  std::mt19937_64 random(1);
  ClusterState source = CreateState();
  ClusterMapPointer copy = std::make_shared<ClusterMap>(source);
  for (int round = 0; round < 300; ++round) {
    for (uint64_t count = 1 + random() % 20; count > 0; --count) EditRandomly(source, random);
    copy = ClusterMap::CreateFromDelta(copy, ComputeDelta(copy->state(), source)).value();
    ASSERT_TRUE(MessageDifferencer::Equals(copy->state(), source));
  }
}

TEST(MapDeltaTest, EachVersionHasItsOwnEncodingAndSumOfLossEpochs) {
  constexpr int kLargePartitionCount = 200;
  std::mt19937_64 random(1);
  ClusterState source = CreateState();
  while (source.partitions_size() < kLargePartitionCount) source.add_partitions();
  ClusterMapPointer map = std::make_shared<ClusterMap>(source);
  for (int round = 0; round < 300; ++round) {
    EditRandomly(source, random);
    source.mutable_partitions(static_cast<int>(random() % kLargePartitionCount))
        ->set_loss_epoch(random() % 9);
    map = ClusterMap::CreateFromDelta(map, ComputeDelta(map->state(), source)).value();
    ASSERT_EQ(map->loss_epoch_sum(), SumLossEpochs(source));
    std::string bytes = map->OmitPartitions()->state().SerializeAsString();
    const auto append_part = [&bytes](std::string_view part) {
      bytes += part;
      return OkStatus();
    };
    ASSERT_EQ(map->partition_table().Serialize(append_part), OkStatus());
    ClusterState parsed;
    ASSERT_TRUE(parsed.ParseFromString(bytes));
    ASSERT_TRUE(MessageDifferencer::Equals(parsed, source));
  }
}

TEST(MapDeltaTest, VersionsShareTheirUnchangedPartitions) {
  std::mt19937_64 random(1);
  ClusterState source = CreateState();
  ClusterMapPointer map = std::make_shared<ClusterMap>(source);
  int shared_count = 0;
  for (int round = 0; round < 300; ++round) {
    const ClusterState base_state = source;
    EditRandomly(source, random);
    source.mutable_partitions(1 + round % (kPartitionCount - 1))->set_epoch(random());
    const ClusterMapPointer base = map;
    map = ClusterMap::CreateFromDelta(base, ComputeDelta(base_state, source)).value();
    ASSERT_TRUE(MessageDifferencer::Equals(map->state(), source));
    ASSERT_TRUE(MessageDifferencer::Equals(base->state(), base_state));
    if (&map->GetPartition(0) == &base->GetPartition(0)) ++shared_count;
  }
  EXPECT_GT(shared_count, 250);
}

TEST(MapDeltaTest, RefusesDeltaThatDoesNotFit) {
  ClusterState state = CreateState();
  ClusterState target = state;
  target.set_version(2);
  target.mutable_partitions(3)->set_epoch(1);
  const MapDelta delta = ComputeDelta(state, target);
  ASSERT_EQ(delta.partitions_size(), 1);

  std::vector<MapDelta> misfits(4, delta);
  misfits[0].set_base_version(5);
  misfits[1].mutable_changes()->set_cluster_id(8);
  misfits[2].mutable_partitions(0)->set_id(kPartitionCount);
  misfits[3].set_deleted_event_count(1);
  const auto map = std::make_shared<ClusterMap>(state);
  for (const MapDelta& misfit : misfits) {
    EXPECT_FALSE(ClusterMap::CreateFromDelta(map, misfit).ok());
  }
  EXPECT_TRUE(MessageDifferencer::Equals(map->state(), CreateState()));
}

TEST(MapDeltaTest, VersionsShareTheirUnchangedNodesAndCatalog) {
  ClusterState source = CreateState();
  for (const NodeId id : {1001, 1002}) source.add_nodes()->set_id(id);
  (*source.mutable_catalog()->mutable_entries())["key"] = "value";
  const auto base = std::make_shared<ClusterMap>(source);
  source.set_version(source.version() + 1);
  FindMutableNode(source, 1002)->set_is_down(true);
  const auto map = ClusterMap::CreateFromDelta(base, ComputeDelta(base->state(), source)).value();
  EXPECT_EQ(map->FindNode(1001), base->FindNode(1001));
  EXPECT_EQ(&map->state().catalog(), &base->state().catalog());
  EXPECT_TRUE(map->FindNode(1002)->is_down());
  EXPECT_FALSE(base->FindNode(1002)->is_down());
}

TEST(MapDeltaTest, FilterVisitsOnlyChangedPartitions) {
  constexpr int kLargePartitionCount = 1000;
  ClusterState source = CreateState();
  while (source.partitions_size() < kLargePartitionCount) source.add_partitions();
  source.mutable_partitions(70)->set_epoch(9);
  ClusterMapPointer map = std::make_shared<ClusterMap>(source);
  PartitionFilter filter;
  int visit_count = 0;
  const auto select_partitions = [&] {
    visit_count = 0;
    return filter.SelectPartitions(*map, [&](const Partition& partition) {
      ++visit_count;
      return partition.epoch() == 9;
    });
  };
  EXPECT_EQ(select_partitions(), std::set<PartitionId>{70});

  // The filter skips the first of these versions.
  for (const auto& [id, epoch] : {std::pair(70, 10), std::pair(999, 9)}) {
    source.set_version(source.version() + 1);
    source.mutable_partitions(id)->set_epoch(epoch);
    map = ClusterMap::CreateFromDelta(map, ComputeDelta(map->state(), source)).value();
  }
  EXPECT_EQ(select_partitions(), std::set<PartitionId>{999});
  EXPECT_EQ(visit_count, 2);

  map = std::make_shared<ClusterMap>(source);
  EXPECT_EQ(select_partitions(), std::set<PartitionId>{999});
  EXPECT_EQ(visit_count, kLargePartitionCount);
}

}  // namespace
}  // namespace twinleaf::topology
