#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "base/errors.h"
#include "replication/partition_log.h"
#include "replication/timing.h"
#include "storage/write_batch.h"
#include "tests/support/simulated_storage/memory_row_store.h"
#include "tests/unit/replication/test_cluster.h"

namespace twinleaf::replication {
namespace {

using simulated_io::SimulatedDisk;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::Contains;
using testing::IsEmpty;
using topology::CopyStatus;

// Partition 0 starts with leaf 1 as its primary, and partition 1 with leaf 2.
class FailoverTest : public testing::Test {
 protected:
  explicit FailoverTest(const ClusterOptions& options = {.leaf_count = 4}) : cluster(options) {}

  void SetUp() override {
    ASSERT_TRUE(cluster.WaitForWrites(milliseconds(200)));
    cluster.RunFor(seconds(1));
  }

  void TearDown() override {
    EXPECT_TRUE(cluster.Converge()) << cluster.master.map()->state().DebugString();
    EXPECT_THAT(cluster.violations, IsEmpty());
  }

  NodeId GetPrimary(PartitionId id) { return cluster.GetPartition(id).primary_node_id(); }

  // Leaves leaf 1 as the only in-sync copy, with writes that leaf 2 lacks.
  void RunSolo() {
    cluster.KillLeaf(2);
    ASSERT_TRUE(cluster.WaitForWrites(seconds(2)));
    cluster.RunFor(seconds(1));
  }

  // Appends to partition 0, whose primary is leaf 1.
  void AppendMutation(const storage::Mutation& mutation) {
    std::string batch;
    storage::AppendMutation(mutation, &batch);
    cluster.GetLeaf(1)->log->Append(0, batch);
  }

  // Commits a load that leaf 2 cannot merge yet.
  void AppendBlockedIngestion() {
    cluster.GetHost(2).disk().SetIngestionBlocked(true);
    const KeyRange range = access::GetLoadRange(7);
    AppendMutation({storage::Mutation::Kind::kIngest, range.begin, range.end});
    cluster.RunFor(seconds(1));
  }

  // Damages the first frame of every segment, since some segments are obsolete.
  void CorruptLog(NodeId id) {
    for (const std::string& path : cluster.ListSegments(id)) {
      cluster.GetHost(id).disk().CorruptByte(path, 35);
    }
  }

  TestCluster cluster;
};

TEST_F(FailoverTest, HealthyPairChangesNoEpochAndBoundsItsLog) {
  cluster.RunFor(seconds(30));
  EXPECT_EQ(cluster.GetPartition(0).epoch(), 1);
  EXPECT_THAT(cluster.GetLeaf(1)->control.reported_node_ids, IsEmpty());
  EXPECT_EQ(cluster.GetLeaf(1)->GetCopyStatus(0).state(), CopyStatus::SERVING);
  EXPECT_EQ(cluster.GetLeaf(1)->GetCopyStatus(1).state(), CopyStatus::REPLICATING);
  EXPECT_LE(cluster.ListSegments(1).size(), 12);
}

TEST_F(FailoverTest, LargeMetadataPostponesACheckpointByABoundedLogSize) {
  cluster.is_writing = false;
  TestLeaf& leaf = *cluster.GetLeaf(1);
  const std::string key("\0part", 5);
  const std::string part(1 << 20, 'p');
  const auto is_checkpointed_after = [&](const storage::Mutation& mutation) {
    std::string batch;
    storage::AppendMutation(mutation, &batch);
    const Lsn lsn = leaf.log->Append(0, batch);
    cluster.RunFor(seconds(1));
    const auto store = simulated_storage::OpenMemoryRowStore("/data/rows", leaf.environment);
    return (*store)->GetAppliedPositions()[0].lsn >= lsn;
  };
  using Kind = storage::Mutation::Kind;
  int part_count = 1;
  while (!is_checkpointed_after({Kind::kPut, key, part}) && part_count < 10) ++part_count;
  EXPECT_GE(part_count, 4);
  EXPECT_LE(part_count, 5);
  for (int i = 0; i < 2; ++i) EXPECT_FALSE(is_checkpointed_after({Kind::kPut, key, part}));
  EXPECT_TRUE(is_checkpointed_after({Kind::kDelete, key, ""}));
  cluster.is_writing = true;
}

TEST_F(FailoverTest, KilledLeafIsReplacedWithinOneSecond) {
  cluster.KillLeaf(1);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  EXPECT_THAT(cluster.GetLeaf(2)->control.reported_node_ids, Contains(1));
  EXPECT_EQ(GetPrimary(0), 2);
  cluster.StartLeaf(1);
}

TEST_F(FailoverTest, StalledDiskIsReplacedWithinTwoSeconds) {
  cluster.GetHost(1).disk().SetStalled(true);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(2)));
  cluster.RunFor(seconds(2));
  EXPECT_FALSE(cluster.IsInSync(0, 1));
  cluster.GetHost(1).disk().SetStalled(false);
}

TEST_F(FailoverTest, PartnersThatLoseOnlyEachOtherServeAlone) {
  cluster.SetBlocked(1, 2, true);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(2)));
  cluster.SetBlocked(1, 2, false);
}

TEST_F(FailoverTest, FailedSyncEndsTheProcess) {
  cluster.GetHost(1).disk().SetFault(SimulatedDisk::Fault::kSyncFails);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(2)));
  EXPECT_EQ(cluster.GetLeaf(1), nullptr);
  cluster.GetHost(1).disk().SetFault(SimulatedDisk::Fault::kNone);
  cluster.StartLeaf(1);
}

TEST_F(FailoverTest, FullDiskEndsTheProcess) {
  cluster.GetHost(1).disk().SetFault(SimulatedDisk::Fault::kFull);
  EXPECT_TRUE(cluster.WaitUntil([&] { return cluster.GetLeaf(1) == nullptr; }));
  EXPECT_TRUE(cluster.WaitForWrites(seconds(2)));
  cluster.GetHost(1).disk().SetFault(SimulatedDisk::Fault::kNone);
  cluster.StartLeaf(1);
}

TEST_F(FailoverTest, RestartsNeedNoMaster) {
  cluster.master.is_available = false;
  for (const std::vector<NodeId>& ids : {std::vector<NodeId>{1}, {2}, {1, 2}, {1, 2}}) {
    for (const NodeId id : ids) cluster.CutPower(id);
    cluster.RunFor(milliseconds(100));
    for (const NodeId id : ids) cluster.StartLeaf(id);
    EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  }
  cluster.master.is_available = true;
}

TEST_F(FailoverTest, PowerLossOfEverythingKeepsBothCopiesInSync) {
  cluster.CutPower(1);
  cluster.CutPower(2);
  cluster.master.detects_failures = false;
  cluster.RestartAggregator();
  cluster.StartLeaf(1);
  cluster.RunFor(seconds(1));
  cluster.StartLeaf(2);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  EXPECT_TRUE(cluster.IsInSync(0, 2) && cluster.IsInSync(1, 1));
}

TEST_F(FailoverTest, OneLeafOfAFailedPairTakesOver) {
  cluster.master.detects_failures = false;
  cluster.CutPower(1);
  cluster.CutPower(2);
  cluster.StartLeaf(2);
  cluster.RunFor(milliseconds(50));
  cluster.master.detects_failures = true;
  EXPECT_TRUE(cluster.WaitForWrites(seconds(4)));
  cluster.StartLeaf(1);
}

// The witnesses store only positions.
class FullWitnessFailoverTest : public FailoverTest {
 protected:
  FullWitnessFailoverTest() : FailoverTest({.leaf_count = 4, .witness_log_limit = 0}) {}
};

TEST_F(FullWitnessFailoverTest, StalePartnerIsNotPromotedOverACrashedSoloLeaf) {
  RunSolo();
  cluster.CutPower(1);
  cluster.StartLeaf(2);
  cluster.RunFor(seconds(10));
  EXPECT_EQ(cluster.GetLeaf(2)->read_count, 0);
  cluster.StartLeaf(1);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
}

TEST_F(FullWitnessFailoverTest, SoloLeafWithAnOldDiskDoesNotServe) {
  RunSolo();
  const TestCluster::DiskImage old_image = cluster.CaptureDisk(1);
  cluster.RunFor(milliseconds(200));
  cluster.KillLeaf(1);
  const TestCluster::DiskImage current_image = cluster.CaptureDisk(1);
  cluster.RestoreDisk(1, old_image);
  cluster.StartLeaf(1);
  cluster.RunFor(seconds(10));
  EXPECT_EQ(cluster.GetLeaf(1)->read_count, 0);
  cluster.RestoreDisk(1, current_image);
  cluster.StartLeaf(1);
  cluster.StartLeaf(2);
}

TEST_F(FailoverTest, LeafWithAnOldDiskYieldsToItsPartner) {
  const TestCluster::DiskImage image = cluster.CaptureDisk(1);
  cluster.RunFor(seconds(5));
  cluster.RestoreDisk(1, image);
  cluster.RestartAggregator();
  cluster.StartLeaf(1);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  EXPECT_EQ(GetPrimary(0), 2);
}

TEST_F(FailoverTest, DamagedLogIsRepairedFromThePartner) {
  cluster.KillLeaf(1);
  CorruptLog(1);
  cluster.StartLeaf(1);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  EXPECT_EQ(GetPrimary(0), 2);
  // The repaired leaf can later restart as the only copy.
  ASSERT_TRUE(cluster.Converge());
  RunSolo();
  cluster.KillLeaf(1);
  cluster.StartLeaf(1);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  cluster.StartLeaf(2);
}

TEST_F(FullWitnessFailoverTest, SoloLeafWithADamagedLogWaitsForTheOperator) {
  RunSolo();
  cluster.KillLeaf(1);
  CorruptLog(1);
  cluster.RestartAggregator();
  for (int boot = 0; boot < 2; ++boot) {
    cluster.KillLeaf(1);
    cluster.StartLeaf(1);
    cluster.RunFor(seconds(5));
    EXPECT_EQ(cluster.GetLeaf(1)->read_count, 0);
  }
  cluster.StartLeaf(2);
  cluster.RunFor(seconds(1));
  EXPECT_TRUE(cluster.AcceptDataLoss(0, 2) && cluster.AcceptDataLoss(1, 2));
}

TEST_F(FullWitnessFailoverTest, AcceptedLossReplacesTheFormerPrimarysCopy) {
  RunSolo();
  cluster.KillLeaf(1);
  cluster.StartLeaf(2);
  cluster.RunFor(seconds(1));
  EXPECT_TRUE(cluster.AcceptDataLoss(0, 2) && cluster.AcceptDataLoss(1, 2));
  EXPECT_TRUE(cluster.WaitForWrites(seconds(1)));
  cluster.RunFor(seconds(3));
  cluster.StartLeaf(1);
}

TEST_F(FailoverTest, DamagedRowsAreReplacedFromThePartner) {
  ASSERT_TRUE(cluster.GetLeaf(1)->store->DropPartition(1).ok());
  cluster.GetLeaf(1)->log->ReportCorruption(0);
  cluster.GetLeaf(1)->log->ReportCorruption(1);
  EXPECT_TRUE(cluster.WaitUntil([&] { return GetPrimary(0) == 2 && !cluster.IsInSync(1, 1); }));
  EXPECT_TRUE(cluster.WaitForWrites(milliseconds(200)));
}

TEST_F(FailoverTest, PlannedMoveWaitsForALargeCommitUpToItsTimeout) {
  cluster.GetLeaf(1)->has_large_commit = true;
  ASSERT_TRUE(cluster.RequestMove(0, 2));
  cluster.RunFor(kLargeCommitTimeout / 2);
  EXPECT_EQ(GetPrimary(0), 1);
  EXPECT_TRUE(cluster.WaitForWrites(milliseconds(200)));
  EXPECT_TRUE(cluster.WaitUntil([&] { return GetPrimary(0) == 2; }, kLargeCommitTimeout));
}

TEST_F(FailoverTest, PlannedMoveWaitsForTheIngestionOfItsTarget) {
  AppendBlockedIngestion();
  ASSERT_TRUE(cluster.RequestMove(0, 2));
  cluster.RunFor(seconds(3));
  EXPECT_TRUE(cluster.WaitForWrites(milliseconds(200)));
  cluster.GetHost(2).disk().SetIngestionBlocked(false);
  EXPECT_TRUE(cluster.WaitUntil([&] { return GetPrimary(0) == 2; }));
}

TEST_F(FailoverTest, ReturningCopyIsAdmittedOnlyAfterItsIngestion) {
  RunSolo();
  AppendBlockedIngestion();
  cluster.StartLeaf(2);
  cluster.RunFor(seconds(3));
  const uint64_t copied_size = cluster.GetLeaf(2)->GetCopyStatus(0).copied_bytes();
  EXPECT_TRUE(cluster.WaitForWrites(milliseconds(200)));
  EXPECT_FALSE(cluster.IsInSync(0, 2));
  EXPECT_EQ(cluster.GetLeaf(2)->GetCopyStatus(0).copied_bytes(), copied_size);
  cluster.GetHost(2).disk().SetIngestionBlocked(false);
}

TEST_F(FailoverTest, RestartedPrimaryAdoptsALongTailInSeveralProbes) {
  cluster.GetHost(1).disk().SetStalled(true);
  cluster.RunFor(milliseconds(100));
  const std::string key("\0tail", 5);
  for (int i = 0; i < 10; ++i) {
    AppendMutation(
        {.key = key,
         .value = std::string(cluster.options.replication.max_probe_tail_size, '0' + i)});
  }
  cluster.RunFor(milliseconds(150));
  cluster.CutPower(1);
  cluster.GetHost(1).disk().SetStalled(false);
  cluster.StartLeaf(1);
  ASSERT_TRUE(cluster.WaitUntil([&] { return cluster.GetLeaf(1)->IsServing(0); }));
  EXPECT_EQ(cluster.GetLeaf(1)->store->GetMetadata(0).at(key).front(), '9');
}

TEST_F(FailoverTest, SnapshotCarriesMetadataAboveTheSizeOfAMessage) {
  const std::string value(rpc::kMaxPayloadSize / 8 + 1, 'x');
  for (char i = 0; i < 8; ++i) {
    std::string batch;
    storage::AppendMutation({.key = std::string{'\0', 'm', i}, .value = value}, &batch);
    TestLeaf& primary = *cluster.GetLeaf(1);
    ASSERT_EQ(primary.store->Apply(0, primary.log->GetCommittedPosition(0), batch), OkStatus());
  }
  cluster.GetLeaf(2)->log->ReportCorruption(0);
  EXPECT_TRUE(
      cluster.WaitUntil([&] { return cluster.GetLeaf(2)->store->GetMetadata(0).size() >= 8; }));
  EXPECT_TRUE(cluster.GetLeaf(2)->store->GetMetadata(0).at(std::string("\0m\7", 3)) == value);
  AppendMutation(
      {storage::Mutation::Kind::kDeleteRange, std::string("\0m", 2), std::string("\0m\10", 3)});
}

TEST(DamagedStoreTest, IdleLeafIsRebuiltOnlyIfItsPartnerIsInSync) {
  for (const bool has_partner : {true, false}) {
    bool is_quarantined = false;
    TestCluster cluster({.replication = {.damaged_store_handler = [&] { is_quarantined = true; }}});
    ASSERT_TRUE(cluster.WaitForWrites(seconds(2)));
    if (!has_partner) cluster.KillLeaf(2);
    ASSERT_TRUE(cluster.WaitForWrites(seconds(2)));
    cluster.is_writing = false;
    cluster.GetHost(1).disk().SetCompactionError(MakeError(errors::kCorruption, "damaged block"));
    cluster.RunFor(seconds(1));
    EXPECT_EQ(is_quarantined, has_partner);
    EXPECT_EQ(cluster.GetLeaf(1) == nullptr, has_partner);
  }
}

TEST_F(FailoverTest, PlannedMoveAbandonsNoWriteAndWaitsForNoLease) {
  ASSERT_TRUE(cluster.RequestMove(0, 2));
  EXPECT_TRUE(
      cluster.WaitUntil([&] { return cluster.GetLeaf(2)->IsServing(0); }, milliseconds(100)));
  EXPECT_EQ(cluster.GetLeaf(1)->abandoned_write_count, 0);
  EXPECT_TRUE(cluster.IsInSync(0, 1));
}

TEST_F(FailoverTest, LateHandOverOfASlowMasterAbandonsNoWrite) {
  cluster.master.holds_requests = true;
  ASSERT_TRUE(cluster.RequestMove(0, 2));
  ASSERT_TRUE(cluster.WaitUntil([&] { return !cluster.master.held_requests.empty(); }));
  EXPECT_FALSE(cluster.WaitForWrites(milliseconds(2000)));
  cluster.master.holds_requests = false;
  cluster.master.ApplyRequest(cluster.master.held_requests.front());
  EXPECT_TRUE(cluster.WaitUntil([&] { return cluster.GetLeaf(2)->IsServing(0); }));
  EXPECT_EQ(cluster.GetLeaf(1)->abandoned_write_count, 0);
}

TEST_F(FailoverTest, PrimaryServesAgainIfTheMasterMissesTheHandOver) {
  cluster.master.holds_requests = true;
  ASSERT_TRUE(cluster.RequestMove(0, 2));
  ASSERT_TRUE(cluster.WaitUntil([&] { return !cluster.master.held_requests.empty(); }));
  cluster.master.is_available = false;
  EXPECT_TRUE(cluster.WaitForWrites(milliseconds(1300)));
  for (int round = 0; round < 20; ++round) {
    cluster.RunFor(milliseconds(300));
    EXPECT_TRUE(cluster.WaitForWrites(milliseconds(200)));
  }
  cluster.master.is_available = true;
  cluster.master.holds_requests = false;
  cluster.master.ApplyRequest(cluster.master.held_requests.front());
  EXPECT_EQ(GetPrimary(0), 2);
}

TEST_F(FailoverTest, RemovedCopyIsDeleted) {
  ASSERT_TRUE(cluster.AddCopy(0, 3));
  ASSERT_TRUE(cluster.WaitUntil([&] { return cluster.IsInSync(0, 3); }));
  cluster.RunFor(milliseconds(200));
  ASSERT_TRUE(cluster.RemoveCopy(0, 2));
  cluster.RunFor(milliseconds(200));
  EXPECT_FALSE(cluster.GetLeaf(2)->store->GetAppliedPositions().contains(0));
}

// The interleavings below each defeat a simpler protocol.

TEST_F(FailoverTest, ReplicaWithAnOldDiskDoesNotServeAfterThePrimaryFails) {
  const TestCluster::DiskImage image = cluster.CaptureDisk(2);
  cluster.RunFor(milliseconds(100));
  cluster.RestoreDisk(2, image);
  cluster.KillLeaf(1);
  cluster.StartLeaf(2);
  cluster.RunFor(seconds(10));
  EXPECT_EQ(cluster.GetLeaf(2)->read_count, 0);
  cluster.StartLeaf(1);
}

TEST_F(FailoverTest, AdmissionThatIsDelayedPastThePrimarysRestartLosesNothing) {
  RunSolo();
  cluster.master.holds_requests = true;
  cluster.StartLeaf(2);
  cluster.RunFor(seconds(1));
  const topology::PartitionChanges admission = cluster.master.held_requests.back();
  ASSERT_EQ(admission.changes(0).kind(), topology::PartitionChange::ADMIT_COPY);
  cluster.SetBlocked(1, 2, true);
  cluster.KillLeaf(1);
  cluster.StartLeaf(1);
  cluster.RunFor(seconds(2));
  EXPECT_EQ(cluster.GetLeaf(1)->acknowledgement_count, 0);
  cluster.master.ApplyRequest(admission);
  cluster.master.holds_requests = false;
  cluster.KillLeaf(1);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(2)));
  cluster.SetBlocked(1, 2, false);
  cluster.StartLeaf(1);
}

TEST_F(FailoverTest, PrimaryThatWakesAfterAStallAnswersNothing) {
  TestLeaf& stalled = *cluster.GetLeaf(1);
  stalled.process.SetPaused(true);
  cluster.master.uninformed_node_ids.insert(1);
  const int read_count = stalled.read_count;
  EXPECT_TRUE(cluster.WaitForWrites(seconds(2)));
  cluster.RunFor(seconds(3));
  stalled.process.SetPaused(false);
  cluster.RunFor(seconds(3));
  EXPECT_TRUE(stalled.IsStarted(0));
  EXPECT_EQ(stalled.read_count, read_count);
  cluster.master.uninformed_node_ids.clear();
}

TEST_F(FailoverTest, RestartedReplicaWaitsForTheLeaseOfItsEarlierBoot) {
  cluster.is_writing = false;
  cluster.RunFor(milliseconds(200));
  cluster.master.disconnected_node_ids.insert(1);
  cluster.SetBlocked(2, 1, true);
  cluster.master.SetDown(1, true);
  cluster.CutPower(2);
  cluster.StartLeaf(2);
  EXPECT_TRUE(cluster.WaitUntil([&] { return cluster.GetLeaf(2)->IsServing(0); }));
  EXPECT_FALSE(cluster.GetLeaf(1)->IsServing(0));
  cluster.is_writing = true;
  cluster.master.disconnected_node_ids.clear();
  cluster.SetBlocked(2, 1, false);
}

TEST_F(FailoverTest, OldPairThatMissesTheMapCannotServe) {
  const topology::ClusterMapPointer old_map = cluster.master.map();
  ASSERT_TRUE(cluster.AddCopy(0, 3) && cluster.AddCopy(0, 4));
  ASSERT_TRUE(cluster.WaitUntil([&] { return cluster.IsInSync(0, 3) && cluster.IsInSync(0, 4); }));
  cluster.master.disconnected_node_ids = {1, 2};
  cluster.master.SetDown(2, true);
  cluster.master.SetDown(1, true);
  ASSERT_TRUE(cluster.WaitUntil([&] { return cluster.GetLeaf(3)->IsServing(0); }));
  cluster.RunFor(seconds(1));
  EXPECT_FALSE(cluster.GetLeaf(1)->IsServing(0));
  // Not even after they and the aggregator restart with a map that lacks the new copies.
  cluster.master.disconnected_node_ids.insert(TestCluster::kAggregatorId);
  cluster.RestartAggregator(old_map);
  for (const NodeId id : {1, 2}) {
    cluster.KillLeaf(id);
    cluster.SetSavedMap(id, old_map);
    cluster.StartLeaf(id);
  }
  cluster.RunFor(seconds(5));
  EXPECT_FALSE(cluster.GetLeaf(1)->IsStarted(0));
  cluster.master.disconnected_node_ids.clear();
}

TEST_F(FailoverTest, OldPairThatDeletedItsCopiesCannotServeThemEmpty) {
  const topology::ClusterMapPointer old_map = cluster.master.map();
  ASSERT_TRUE(cluster.AddCopy(0, 3) && cluster.AddCopy(0, 4) && cluster.Converge());
  ASSERT_TRUE(cluster.RequestMove(0, 3) && cluster.Converge());
  ASSERT_TRUE(cluster.RemoveCopy(0, 1) && cluster.RemoveCopy(0, 2));
  cluster.RunFor(seconds(5));
  cluster.master.disconnected_node_ids = {1, 2, TestCluster::kAggregatorId};
  cluster.RestartAggregator(old_map);
  for (const NodeId id : {1, 2}) {
    cluster.CutPower(id);
    cluster.SetSavedMap(id, old_map);
    cluster.StartLeaf(id);
  }
  cluster.RunFor(seconds(5));
  EXPECT_FALSE(cluster.GetLeaf(1)->IsStarted(0));
  cluster.master.disconnected_node_ids.clear();
}

TEST_F(FailoverTest, PairWithTwoOldDisksWaitsForAnAggregator) {
  const std::array images{cluster.CaptureDisk(1), cluster.CaptureDisk(2)};
  cluster.RunFor(milliseconds(200));
  for (const NodeId id : {1, 2}) cluster.KillLeaf(id);
  const TestCluster::DiskImage current_image = cluster.CaptureDisk(1);
  cluster.master.is_available = false;
  for (const NodeId id : {1, 2}) {
    cluster.RestoreDisk(id, images[id - 1]);
    cluster.SetBlocked(id, TestCluster::kAggregatorId, true);
    cluster.StartLeaf(id);
  }
  cluster.RunFor(seconds(5));
  cluster.simulator.fabric().Heal();
  cluster.RunFor(seconds(5));
  EXPECT_EQ(cluster.GetLeaf(1)->read_count + cluster.GetLeaf(2)->read_count, 0);
  cluster.RestoreDisk(1, current_image);
  cluster.StartLeaf(1);
  cluster.master.is_available = true;
}

class WitnessReplacementTest : public FailoverTest {
 protected:
  WitnessReplacementTest() : FailoverTest({.leaf_count = 8}) {}

  void SetBlocked(const auto& witness_ids, bool is_blocked) {
    for (const NodeId id : witness_ids) cluster.SetBlocked(1, id, is_blocked);
  }
};

TEST_F(WitnessReplacementTest, CommitsNeedBothSetsWhileTheRequestIsOnItsWay) {
  RunSolo();
  cluster.master.holds_requests = true;
  const auto old_ids = cluster.GetPartition(0).witness_ids();
  // Without records in flight, all three witnesses time out in the same tick.
  cluster.is_writing = false;
  cluster.RunFor(milliseconds(150));
  SetBlocked(old_ids, true);
  cluster.RunFor(seconds(1));
  cluster.is_writing = true;
  const topology::PartitionChanges request = cluster.master.held_requests.back();
  ASSERT_EQ(request.changes(0).kind(), topology::PartitionChange::SET_WITNESSES);
  SetBlocked(old_ids, false);
  EXPECT_TRUE(cluster.WaitForWrites(seconds(3)));
  std::vector<NodeId> added_ids;
  std::ranges::set_difference(request.changes(0).witness_ids(), old_ids,
                              std::back_inserter(added_ids));
  ASSERT_GE(added_ids.size(), 2);
  SetBlocked(added_ids, true);
  EXPECT_FALSE(cluster.WaitForWrites(seconds(3)));
  cluster.master.holds_requests = false;
  EXPECT_TRUE(cluster.WaitForWrites(seconds(12)));
  SetBlocked(added_ids, false);
  cluster.StartLeaf(2);
}

class CatchUpTest : public FailoverTest {
 protected:
  CatchUpTest()
      : FailoverTest({.partition_count = 4,
                      .max_value_size = 20'000,
                      .replication = {.checkpoint_log_size = 1 << 20,
                                      .max_retained_log_size = 16 << 20,
                                      .max_segment_size = 512 << 10}}) {}

  // Returns whether the returning leaf's copy of partition 0 was erased for a snapshot.
  bool RestartAfterAbsence(Duration absence) {
    cluster.KillLeaf(2);
    cluster.RunFor(absence);
    cluster.StartLeaf(2);
    bool is_erased = false;
    uint64_t copied_bytes = 0;
    EXPECT_TRUE(cluster.WaitUntil([&] {
      const CopyStatus status = cluster.GetLeaf(2)->GetCopyStatus(0);
      is_erased |= status.state() == CopyStatus::CATCHING_UP && status.committed_lsn() == 0;
      copied_bytes = std::max(copied_bytes, status.copied_bytes());
      return cluster.IsHealthy();
    }));
    EXPECT_GT(copied_bytes, 300'000);
    EXPECT_TRUE(cluster.Converge());
    return is_erased;
  }
};

TEST_F(CatchUpTest, ShortAbsenceUsesTheLog) { EXPECT_FALSE(RestartAfterAbsence(seconds(3))); }

TEST_F(CatchUpTest, NearlyFullDiskRetainsNoLogForAnAbsentCopy) {
  cluster.GetHost(1).disk().SetNearlyFull(true);
  EXPECT_TRUE(RestartAfterAbsence(seconds(3)));
}

TEST_F(CatchUpTest, LongAbsenceUsesASnapshot) { EXPECT_TRUE(RestartAfterAbsence(seconds(10))); }

TEST_F(CatchUpTest, PowerLossesDuringASnapshotAreHarmless) {
  cluster.KillLeaf(2);
  cluster.RunFor(seconds(10));
  for (int delay = 1; delay < 60; delay += 2) {
    cluster.StartLeaf(2);
    cluster.RunFor(milliseconds(delay));
    cluster.CutPower(2);
  }
  cluster.StartLeaf(2);
}

TEST_F(CatchUpTest, InterruptedSnapshotKeepsTheOldCopy) {
  for (const int delay : {0, 1, 2, 4, 8}) {
    const LogPosition old_position = cluster.GetLeaf(2)->log->GetCommittedPosition(0);
    cluster.RunFor(seconds(1));
    cluster.KillLeaf(2);
    cluster.RunFor(seconds(10));
    cluster.StartLeaf(2);
    ASSERT_TRUE(
        cluster.WaitUntil([&] { return cluster.GetLeaf(2)->GetCopyStatus(0).copied_bytes() > 0; }));
    cluster.RunFor(milliseconds(delay));
    cluster.CutPower(2);
    cluster.StartLeaf(2);
    EXPECT_GE(cluster.GetLeaf(2)->log->GetCommittedPosition(0), old_position) << delay;
    ASSERT_TRUE(cluster.Converge());
  }
}

TEST_F(CatchUpTest, SnapshotWithoutRoomKeepsTheOldCopyAndIsRetried) {
  cluster.KillLeaf(2);
  cluster.RunFor(seconds(10));
  cluster.GetHost(2).disk().SetCompactionError(MakeError(errors::kNoSpaceForCopy, "No space"));
  cluster.StartLeaf(2);
  const LogPosition old_position = cluster.GetLeaf(2)->log->GetCommittedPosition(0);
  cluster.RunFor(seconds(3));
  ASSERT_NE(cluster.GetLeaf(2), nullptr);
  EXPECT_FALSE(cluster.IsInSync(0, 2));
  EXPECT_GE(cluster.GetLeaf(2)->log->GetCommittedPosition(0), old_position);
  cluster.GetHost(2).disk().SetCompactionError(OkStatus());
}

TEST(PartitionLogTest, ReplaySkipsTheRecordsOfAReplacedCopy) {
  constexpr LogPosition kSnapshotPosition{3, 10};
  PartitionLog log(0, /*store=*/nullptr, kSnapshotPosition);
  ASSERT_EQ(log.Replay({0, {2, 11}, 10, ""}, 1), OkStatus());
  EXPECT_EQ(log.last(), kSnapshotPosition);
}

// Each round trip writes more log than the segment, the cache and the usual retention hold.
class FastWriterTest : public FailoverTest {
 protected:
  FastWriterTest()
      : FailoverTest({.max_write_interval = milliseconds(5),
                      .max_value_size = 20'000,
                      .replication = {.checkpoint_log_size = 64 << 10,
                                      .max_retained_log_size = 64 << 10,
                                      .max_segment_size = 32 << 10,
                                      .max_cached_size = 4 << 10}}) {}
};

TEST_F(FastWriterTest, CopyCatchesUpOverASlowLink) {
  RunSolo();
  cluster.simulator.fabric().SetLatency(milliseconds(25), milliseconds(30));
  cluster.StartLeaf(2);
  EXPECT_TRUE(cluster.WaitUntil([&] { return cluster.IsHealthy(); }, seconds(5)));
}

}  // namespace
}  // namespace twinleaf::replication
