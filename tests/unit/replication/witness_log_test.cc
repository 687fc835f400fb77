#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>

#include "base/errors.h"
#include "storage/write_batch.h"
#include "tests/unit/replication/test_cluster.h"

// The recovery of a partition whose only in-sync copy is lost, from the records of its witnesses.
namespace twinleaf::replication {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using topology::Partition;

constexpr NodeId kSoloLeaf = 1;
constexpr NodeId kStaleLeaf = 2;
constexpr NodeId kWitnessX = 3;
constexpr NodeId kWitnessY = 4;
constexpr NodeId kWitnessZ = 5;

// The history checker verifies that no acknowledged write is lost and no refused one appears.
class WitnessLogTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(cluster_->violations, IsEmpty()); }

  // Leaves after the three witnesses stay down.
  void StartPair() {
    cluster_.reset();
    cluster_ = std::make_unique<TestCluster>(options_);
    cluster_->RunFor(200ms);
    for (NodeId id = kWitnessZ + 1; id <= options_.leaf_count; ++id) cluster_->KillLeaf(id);
    cluster_->RunFor(1s);
  }

  void DropReplica(const std::vector<NodeId>& witness_ids = {kWitnessX, kWitnessY, kWitnessZ}) {
    cluster_->KillLeaf(kStaleLeaf);
    cluster_->RunFor(2s);
    ASSERT_THAT(GetPartition().witness_ids(), testing::ElementsAreArray(witness_ids));
    ASSERT_TRUE(cluster_->WaitForWrites(500ms));
  }

  void StartSoloLeaf() {
    StartPair();
    DropReplica();
  }

  void StartSoloLeafWithTwoWitnesses() {
    options_.leaf_count = 3;
    StartPair();
    DropReplica({kWitnessX, TestCluster::kAggregatorId});
  }

  const Partition& GetPartition() const { return cluster_->GetPartition(0); }

  void SetPartitioned(NodeId first, NodeId second, bool is_partitioned) {
    cluster_->SetBlocked(first, second, is_partitioned);
    cluster_->SetBlocked(second, first, is_partitioned);
  }

  void SetSoloLeafPaused(bool is_paused) {
    cluster_->GetLeaf(kSoloLeaf)->process.SetPaused(is_paused);
  }

  // Its messages that are still on their way are lost too.
  void LoseLeaf(NodeId id) {
    cluster_->CutPower(id);
    for (NodeId other_id = 1; other_id <= options_.leaf_count; ++other_id) {
      cluster_->simulator.fabric().BreakConnections(TestCluster::GetHostName(id),
                                                    TestCluster::GetHostName(other_id));
    }
  }

  // The map then shows that the process which served has ended, so a takeover needs only a read
  // quorum of the witnesses.
  void LoseSoloLeafAfterRefusal() {
    LoseLeaf(kSoloLeaf);
    for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) SetPartitioned(kSoloLeaf, id, true);
    cluster_->StartLeaf(kSoloLeaf);
    ASSERT_TRUE(cluster_->WaitUntil(
        [&] { return GetPartition().refusal() == Partition::NO_WITNESS_QUORUM; }));
    LoseLeaf(kSoloLeaf);
  }

  // Only their fences then tell the witnesses of a takeover.
  void WithholdMapsFromWitnesses() {
    cluster_->master.uninformed_node_ids = {kWitnessX, kWitnessY, kWitnessZ,
                                            TestCluster::kAggregatorId};
  }

  // The witness reaches neither the master nor the voters.
  void RestartWithoutEpoch(NodeId id, const TestCluster::DiskImage& image) {
    cluster_->master.disconnected_node_ids.insert(id);
    RestartWithDisk(id, image);
  }

  // The solo leaf gets no further map.
  void StartStaleLeafDuringPause() {
    SetSoloLeafPaused(true);
    cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
    cluster_->StartLeaf(kStaleLeaf);
  }

  void ExpectNoReadAfterResumption() {
    const int read_count = cluster_->GetLeaf(kSoloLeaf)->read_count;
    SetSoloLeafPaused(false);
    cluster_->RunFor(5s);
    EXPECT_EQ(cluster_->GetLeaf(kSoloLeaf)->read_count, read_count);
  }

  void RestartWithDisk(NodeId id, const TestCluster::DiskImage& image) {
    cluster_->RestoreDisk(id, image);
    cluster_->StartLeaf(id);
  }

  void ExpectServiceFrom(NodeId id, Duration timeout = 3s) {
    ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetLeaf(id)->IsServing(0); }, timeout))
        << GetPartition().DebugString();
    EXPECT_TRUE(cluster_->WaitForWrites(1s));
  }

  void ExpectNoService() { EXPECT_FALSE(cluster_->WaitForWrites(8s)); }

  void ExpectTakeover() {
    LoseLeaf(kSoloLeaf);
    cluster_->StartLeaf(kStaleLeaf);
    ExpectServiceFrom(kStaleLeaf);
  }

  std::vector<std::string> ListRecordFiles(NodeId id) {
    std::vector<std::string> paths = cluster_->GetHost(id).disk().ListFiles();
    std::erase_if(paths, [](const std::string& path) {
      return !path.starts_with("/data/witness/") || path.starts_with("/data/witness/positions");
    });
    return paths;
  }

  ClusterOptions options_{.leaf_count = 5, .partition_count = 1};
  std::unique_ptr<TestCluster> cluster_;
};

TEST_F(WitnessLogTest, StaleCopyTakesOverFromALostSoloLeaf) {
  options_.partition_count = 4;
  StartSoloLeaf();
  cluster_->RunFor(10s);
  ExpectTakeover();
}

// An expected failure: journal/bugs/open/takeover-needs-all-witnesses.md.
TEST_F(WitnessLogTest, StaleCopyTakesOverAfterTheLossOfTheSoloLeafAndOneWitness) {
  StartSoloLeaf();
  LoseLeaf(kSoloLeaf);
  LoseLeaf(kWitnessZ);
  cluster_->StartLeaf(kStaleLeaf);
  const bool has_written = cluster_->WaitForWrites(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_written), "has_written");
  cluster_->StartLeaf(kWitnessZ);
  ExpectServiceFrom(kStaleLeaf, 5s);
}

TEST_F(WitnessLogTest, LeavesTakeOverFromEachOtherInTurn) {
  StartSoloLeaf();
  for (const NodeId id : {kStaleLeaf, kSoloLeaf, kStaleLeaf}) {
    LoseLeaf(kSoloLeaf + kStaleLeaf - id);
    cluster_->StartLeaf(id);
    ExpectServiceFrom(id);
  }
  cluster_->StartLeaf(kSoloLeaf);
  EXPECT_TRUE(cluster_->Converge());
}

TEST_F(WitnessLogTest, RecordsLargerThanTheWindowAreRecovered) {
  options_.max_value_size = 6 << 20;
  options_.max_write_interval = 400ms;
  options_.replication.checkpoint_log_size = 1 << 30;
  StartPair();
  cluster_->KillLeaf(kStaleLeaf);
  cluster_->RunFor(2s);
  ExpectTakeover();
}

// The parts of a large commit are metadata, which a leaf keeps in memory.
TEST_F(WitnessLogTest, TakeoverReplaysOneLargeCommitAtATime) {
  constexpr int kPartCount = 24;
  options_.partition_count = 4;
  options_.replication.checkpoint_log_size = 1 << 30;
  StartSoloLeaf();
  const auto make_part_key = [](int index) {
    return std::string("\0part", 5) + std::to_string(index);
  };
  const std::string part(512 << 10, 'p');
  for (PartitionId id = 0; id < options_.partition_count; ++id) {
    for (const auto kind : {storage::Mutation::Kind::kPut, storage::Mutation::Kind::kDelete}) {
      for (int index = 0; index < kPartCount; ++index) {
        std::string batch;
        storage::AppendMutation({kind, make_part_key(index), part}, &batch);
        cluster_->GetLeaf(kSoloLeaf)->log->Append(id, batch);
      }
    }
    ASSERT_TRUE(cluster_->WaitForWrites(2s));
  }

  LoseLeaf(kSoloLeaf);
  cluster_->StartLeaf(kStaleLeaf);
  int max_commit_count = 0;  // Of those that have all of their parts in memory.
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] {
        const TestLeaf& leaf = *cluster_->GetLeaf(kStaleLeaf);
        int commit_count = 0;
        bool is_serving = true;
        for (PartitionId id = 0; id < options_.partition_count; ++id) {
          commit_count += leaf.store->GetMetadata(id).contains(make_part_key(kPartCount - 1));
          is_serving = is_serving && leaf.IsServing(id);
        }
        max_commit_count = std::max(max_commit_count, commit_count);
        return is_serving;
      },
      3s));
  EXPECT_EQ(max_commit_count, 1);
  EXPECT_TRUE(cluster_->WaitForWrites(1s));
}

TEST_F(WitnessLogTest, SoloLeafWithAStaleDiskReplaysWhatItLacks) {
  StartSoloLeaf();
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kSoloLeaf);
  cluster_->RunFor(3s);
  RestartWithDisk(kSoloLeaf, image);
  ExpectServiceFrom(kSoloLeaf);
}

TEST_F(WitnessLogTest, StaleCopyTakesOverFromADiskThatIsOlderThanTheWitnessLog) {
  StartPair();
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kSoloLeaf);
  cluster_->RunFor(1s);
  DropReplica();
  RestartWithDisk(kSoloLeaf, image);
  ExpectNoService();
  EXPECT_EQ(GetPartition().refusal(), Partition::OLD_DISK);
  cluster_->StartLeaf(kStaleLeaf);
  ExpectServiceFrom(kStaleLeaf);
  EXPECT_TRUE(cluster_->Converge());
}

TEST_F(WitnessLogTest, RecordsSurviveAPowerLossOfAllWitnesses) {
  StartSoloLeaf();
  for (const NodeId id : {kSoloLeaf, kWitnessX, kWitnessY, kWitnessZ}) LoseLeaf(id);
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) cluster_->StartLeaf(id);
  ExpectTakeover();
}

TEST_F(WitnessLogTest, RecordsAreDeletedOnceAReplicaIsAdmitted) {
  StartSoloLeaf();
  EXPECT_THAT(ListRecordFiles(kWitnessX), Contains(HasSubstr(".records")));
  cluster_->StartLeaf(kStaleLeaf);
  ASSERT_TRUE(cluster_->Converge());
  cluster_->RunFor(3s);
  for (NodeId id = 1; id <= kWitnessZ; ++id) EXPECT_THAT(ListRecordFiles(id), IsEmpty());
}

TEST_F(WitnessLogTest, RecordsOutliveAllOriginalWitnesses) {
  options_.leaf_count = 8;
  StartSoloLeaf();
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) {
    cluster_->StartLeaf(id + 3);
    LoseLeaf(id);
    cluster_->RunFor(12s);
  }
  EXPECT_FALSE(GetPartition().has_witness_log_gap());
  ExpectTakeover();
}

TEST_F(WitnessLogTest, DamagedRecordFilesOfOneWitnessAreReadFromAnother) {
  StartSoloLeaf();
  for (const std::string& path : ListRecordFiles(kWitnessX)) {
    simulated_io::SimulatedDisk& disk = cluster_->GetHost(kWitnessX).disk();
    disk.CorruptByte(path,
                     *disk.OpenFile(path, io::Disk::OpenMode::kExisting).value()->GetSize() - 1);
  }
  ExpectTakeover();
}

TEST_F(WitnessLogTest, CandidateDoesNotRelyOnAWitnessWithAStaleDisk) {
  for (const bool is_verified : {false, true}) {
    options_.replication.safeguards.verifies_witnesses = is_verified;
    StartSoloLeaf();
    cluster_->master.is_available = false;
    SetPartitioned(kSoloLeaf, kWitnessZ, true);
    const TestCluster::DiskImage image = cluster_->CaptureDisk(kWitnessX);
    cluster_->RunFor(1s);
    LoseLeaf(kSoloLeaf);
    RestartWithDisk(kWitnessX, image);
    cluster_->master.is_available = true;
    LoseSoloLeafAfterRefusal();
    cluster_->RestartAggregator();
    SetPartitioned(kStaleLeaf, kWitnessY, true);
    cluster_->StartLeaf(kStaleLeaf);
    EXPECT_EQ(cluster_->WaitUntil([&] { return cluster_->GetLeaf(kStaleLeaf)->IsServing(0); }, 8s),
              !is_verified);
    EXPECT_EQ(cluster_->violations.empty(), is_verified);
  }
  SetPartitioned(kStaleLeaf, kWitnessY, false);
  ExpectServiceFrom(kStaleLeaf, 5s);
}

TEST_F(WitnessLogTest, FenceStopsAPrimaryThatMissedItsReplacement) {
  for (const bool is_fenced : {false, true}) {
    options_.replication.safeguards.fences_witnesses = is_fenced;
    StartSoloLeaf();
    WithholdMapsFromWitnesses();
    cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
    cluster_->StartLeaf(kStaleLeaf);
    cluster_->RunFor(4s);
    EXPECT_TRUE(cluster_->GetLeaf(kStaleLeaf)->IsServing(0));
    EXPECT_EQ(cluster_->violations.empty(), is_fenced);
  }
}

TEST_F(WitnessLogTest, LeaseStopsTheReadsOfAnIsolatedSoloLeaf) {
  for (const bool has_lease : {false, true}) {
    options_.replication.safeguards.checks_lease = has_lease;
    StartSoloLeaf();
    cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
    cluster_->simulator.fabric().SetIsolated(TestCluster::GetHostName(kSoloLeaf), true);
    cluster_->StartLeaf(kStaleLeaf);
    cluster_->RunFor(4s);
    EXPECT_TRUE(cluster_->GetLeaf(kStaleLeaf)->IsServing(0));
    EXPECT_EQ(cluster_->violations.empty(), has_lease);
  }
}

TEST_F(WitnessLogTest, WitnessThatHasLostItsFenceDoesNotReviveTheFormerPrimary) {
  for (const bool learns_epoch : {false, true}) {
    StartSoloLeaf();
    const TestCluster::DiskImage image = cluster_->CaptureDisk(kWitnessX);
    SetSoloLeafPaused(true);
    cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
    WithholdMapsFromWitnesses();
    SetPartitioned(kStaleLeaf, kWitnessZ, true);
    cluster_->StartLeaf(kStaleLeaf);
    ExpectNoService();
    EXPECT_EQ(GetPartition().candidate_node_id(), 0);
    SetPartitioned(kStaleLeaf, kWitnessZ, false);
    ExpectServiceFrom(kStaleLeaf, 5s);
    learns_epoch ? RestartWithDisk(kWitnessX, image) : RestartWithoutEpoch(kWitnessX, image);
    ExpectNoReadAfterResumption();
  }
}

TEST_F(WitnessLogTest, MapRestoresALostFenceBeforeTheNextWitnessLosesItsOwn) {
  StartSoloLeaf();
  const TestCluster::DiskImage first_image = cluster_->CaptureDisk(kWitnessX);
  const TestCluster::DiskImage second_image = cluster_->CaptureDisk(kWitnessY);
  StartStaleLeafDuringPause();
  ExpectServiceFrom(kStaleLeaf);
  RestartWithDisk(kWitnessX, first_image);
  cluster_->RunFor(2s);
  RestartWithoutEpoch(kWitnessY, second_image);
  ExpectNoReadAfterResumption();
}

TEST_F(WitnessLogTest, OneOfTwoWitnessesDoesNotReviveTheFormerPrimary) {
  StartSoloLeafWithTwoWitnesses();
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kWitnessX);
  StartStaleLeafDuringPause();
  ExpectServiceFrom(kStaleLeaf);
  RestartWithoutEpoch(kWitnessX, image);
  ExpectNoReadAfterResumption();
}

TEST_F(WitnessLogTest, SoleVoterDoesNotReviveTheFormerPrimary) {
  StartSoloLeaf();
  cluster_->master.SetVoters({kWitnessX});
  cluster_->RunFor(2s);
  ASSERT_THAT(GetPartition().lease_voter_ids(), ElementsAre(kWitnessX));
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kWitnessX);
  StartStaleLeafDuringPause();
  ExpectServiceFrom(kStaleLeaf);
  RestartWithoutEpoch(kWitnessX, image);
  ExpectNoReadAfterResumption();
}

TEST_F(WitnessLogTest, SingleWitnessWithAStaleDiskCausesNoSecondPrimary) {
  StartSoloLeafWithTwoWitnesses();
  cluster_->master.SetDown(TestCluster::kAggregatorId, true);
  cluster_->RunFor(1s);
  ASSERT_THAT(GetPartition().witness_ids(), ElementsAre(kWitnessX));
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kWitnessX);
  StartStaleLeafDuringPause();
  ExpectNoService();
  RestartWithoutEpoch(kWitnessX, image);
  SetSoloLeafPaused(false);
  ExpectServiceFrom(kSoloLeaf);
}

TEST_F(WitnessLogTest, SingleWitnessSufficesForATakeoverFromARestartedLeaf) {
  options_.leaf_count = 2;
  StartPair();
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kSoloLeaf);
  cluster_->RunFor(1s);
  DropReplica({TestCluster::kAggregatorId});
  RestartWithDisk(kSoloLeaf, image);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return GetPartition().refusal() == Partition::OLD_DISK; }));
  ExpectTakeover();
}

TEST_F(WitnessLogTest, SoloLeafServesWithoutVotersWhileOneWitnessIsDownAndTheOthersRestart) {
  StartSoloLeaf();
  cluster_->master.is_available = false;
  LoseLeaf(kWitnessZ);
  for (const NodeId id : {kWitnessX, kWitnessY}) {
    RestartWithoutEpoch(id, cluster_->CaptureDisk(id));
    cluster_->RunFor(1s);
    ExpectServiceFrom(kSoloLeaf);
  }
}

TEST_F(WitnessLogTest, RestartedNodeBecomesAWitnessAgainAtOnce) {
  StartSoloLeafWithTwoWitnesses();
  LoseLeaf(kWitnessX);
  cluster_->RunFor(1s);
  ASSERT_EQ(GetPartition().witness_ids_size(), 1);
  cluster_->StartLeaf(kWitnessX);
  cluster_->RunFor(1s);
  ExpectTakeover();
}

TEST_F(WitnessLogTest, ReconnectedNodeBecomesAWitnessAgainAtOnce) {
  StartSoloLeafWithTwoWitnesses();
  SetPartitioned(kSoloLeaf, kWitnessX, true);
  cluster_->RunFor(1s);
  ASSERT_EQ(GetPartition().witness_ids_size(), 1);
  SetPartitioned(kSoloLeaf, kWitnessX, false);
  cluster_->RunFor(1s);
  ExpectTakeover();
}

TEST_F(WitnessLogTest, SoloLeafReadsWhileTheDisksOfItsWitnessesStall) {
  StartSoloLeaf();
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ, TestCluster::kAggregatorId}) {
    cluster_->GetHost(id).disk().SetStalled(true);
  }
  EXPECT_FALSE(
      cluster_->WaitUntil([&] { return !cluster_->GetLeaf(kSoloLeaf)->IsServing(0); }, 12s));
}

TEST_F(WitnessLogTest, LossOfAllHoldersOfARecordIsReportedAsAGap) {
  options_.leaf_count = 8;
  StartSoloLeaf();
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) {
    LoseLeaf(id);
    cluster_->StartLeaf(id + 3);
  }
  EXPECT_TRUE(cluster_->WaitUntil([&] { return GetPartition().has_witness_log_gap(); }));
  ExpectServiceFrom(kSoloLeaf);
}

// The map names three new witnesses.
class ReplacedWitnessTest : public WitnessLogTest {
 protected:
  void SetUp() override {
    options_.leaf_count = 8;
    StartSoloLeaf();
    cluster_->RunFor(10s);
    cluster_->master.detects_failures = false;
    cluster_->master.uninformed_node_ids.insert(kSoloLeaf);
    for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) {
      cluster_->StartLeaf(id + 3);
      cluster_->master.disconnected_node_ids.insert(id);
      cluster_->master.SetDown(id, true);
    }
    cluster_->RunFor(500ms);
    cluster_->master.holds_requests = true;
    cluster_->master.uninformed_node_ids.clear();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return !cluster_->master.held_requests.empty(); }));
    // The solo leaf never learns that its request has succeeded, and still reaches the old
    // witnesses.
    cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
    cluster_->master.holds_requests = false;
    cluster_->master.ApplyRequest(cluster_->master.held_requests.front());
    ASSERT_THAT(GetPartition().witness_ids(), ElementsAre(6, 7, 8));
  }
};

TEST_F(ReplacedWitnessTest, FormerWitnessesSupplyTheRecordsThatWereNotCopied) {
  cluster_->master.SetDown(kSoloLeaf, true);
  ExpectTakeover();
}

TEST_F(ReplacedWitnessTest, FormerWitnessesAloneGrantNoLease) {
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) {
    cluster_->master.SetDown(id, false);
    SetPartitioned(kStaleLeaf, id, true);
  }
  cluster_->RunFor(3s);
  cluster_->master.SetDown(kSoloLeaf, true);
  cluster_->StartLeaf(kStaleLeaf);
  ExpectServiceFrom(kStaleLeaf);
  EXPECT_FALSE(cluster_->GetLeaf(kSoloLeaf)->IsServing(0));
}

TEST_F(WitnessLogTest, VotersGrantTheLeaseWithoutWitnessesUntilTheyAreFenced) {
  options_.leaf_count = 8;
  StartSoloLeaf();
  cluster_->master.SetVoters({6, 7, 8});
  for (const NodeId id : {6, 7, 8}) cluster_->StartLeaf(id);
  // The voters do not become witnesses, because the solo leaf does not reach them yet.
  for (const NodeId id : {6, 7, 8}) SetPartitioned(kSoloLeaf, id, true);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !GetPartition().lease_voter_ids().empty(); }));
  cluster_->RunFor(1s);
  cluster_->master.is_available = false;
  cluster_->simulator.fabric().Heal();
  cluster_->RunFor(3s);
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ}) SetPartitioned(kSoloLeaf, id, true);
  EXPECT_FALSE(
      cluster_->WaitUntil([&] { return !cluster_->GetLeaf(kSoloLeaf)->IsServing(0); }, 5s));
  cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
  cluster_->master.is_available = true;
  cluster_->StartLeaf(kStaleLeaf);
  ExpectServiceFrom(kStaleLeaf);
  EXPECT_FALSE(cluster_->GetLeaf(kSoloLeaf)->IsServing(0));
}

TEST_F(WitnessLogTest, RecordOfOneWitnessStaysRefusedAfterARestart) {
  StartSoloLeaf();
  for (const NodeId id : {kWitnessY, kWitnessZ}) SetPartitioned(kSoloLeaf, id, true);
  cluster_->RunFor(200ms);
  ASSERT_GT(cluster_->checkers[0].write_count(), cluster_->checkers[0].newest_seen_write() + 1);
  LoseLeaf(kWitnessX);
  LoseSoloLeafAfterRefusal();
  // A write would supersede the record of X even if the takeover did not.
  cluster_->is_writing = false;
  cluster_->StartLeaf(kStaleLeaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetLeaf(kStaleLeaf)->read_count > 0; }));
  LoseLeaf(kStaleLeaf);
  cluster_->is_writing = true;
  SetPartitioned(kStaleLeaf, kWitnessZ, true);
  for (const NodeId id : {kWitnessX, kStaleLeaf}) cluster_->StartLeaf(id);
  ExpectServiceFrom(kStaleLeaf);
}

// The replica does not know that its last records are committed.
TEST_F(WitnessLogTest, CandidateKeepsItsAcknowledgedTail) {
  StartPair();
  ASSERT_TRUE(cluster_->WaitForWrites(1s));
  ASSERT_LT(cluster_->GetLeaf(kStaleLeaf)->log->GetCommittedPosition(0),
            cluster_->GetLeaf(kSoloLeaf)->log->GetCommittedPosition(0));
  DropReplica();
  ExpectTakeover();
}

TEST_F(WitnessLogTest, CandidateTruncatesTheTailThatItsSuccessorHasRefused) {
  StartPair();
  ASSERT_TRUE(cluster_->RequestMove(0, kStaleLeaf));
  ExpectServiceFrom(kStaleLeaf);
  SetPartitioned(kSoloLeaf, kStaleLeaf, true);
  cluster_->RunFor(200ms);
  ASSERT_GT(cluster_->checkers[0].write_count(), cluster_->checkers[0].newest_seen_write() + 1);
  LoseLeaf(kStaleLeaf);
  DropReplica();
  ExpectTakeover();
}

TEST_F(WitnessLogTest, FullWitnessesLeaveWritesOnOneDisk) {
  options_.witness_log_limit = 20'000;
  StartSoloLeaf();
  EXPECT_FALSE(GetPartition().has_witness_log_gap());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return GetPartition().has_witness_log_gap(); }));
  EXPECT_TRUE(cluster_->WaitForWrites(200ms));
  LoseLeaf(kSoloLeaf);
  cluster_->StartLeaf(kStaleLeaf);
  ExpectNoService();
  cluster_->StartLeaf(kSoloLeaf);
  EXPECT_TRUE(cluster_->Converge());
  EXPECT_FALSE(GetPartition().has_witness_log_gap());
}

TEST_F(WitnessLogTest, SoloLeafRestartsWithoutUnsyncedRecordsWhetherOrNotWitnessesAreFull) {
  for (uint64_t limit = 12'000; limit < 28'000; limit += 1000) {
    SCOPED_TRACE(limit);
    options_.witness_log_limit = limit;
    StartSoloLeaf();
    cluster_->RunFor(500ms);
    cluster_->GetHost(kSoloLeaf).disk().SetStalled(true);
    cluster_->RunFor(200ms);
    LoseLeaf(kSoloLeaf);
    cluster_->GetHost(kSoloLeaf).disk().SetStalled(false);
    cluster_->StartLeaf(kSoloLeaf);
    ExpectServiceFrom(kSoloLeaf);
    EXPECT_THAT(cluster_->violations, IsEmpty());
  }
}

TEST_F(WitnessLogTest, WitnessThatRegainsRoomRefusesTheSuccessorsOfAnUnsyncedRecord) {
  StartSoloLeaf();
  cluster_->master.is_available = cluster_->is_writing = false;
  cluster_->RunFor(200ms);
  cluster_->GetHost(kSoloLeaf).disk().SetStalled(true);
  // The solo leaf does not learn that its records are refused.
  for (const NodeId id : {kWitnessX, kWitnessY, kWitnessZ})
    cluster_->SetBlocked(id, kSoloLeaf, true);
  // The records of the first round are being written, and so may survive the power loss.
  for (const bool is_full : {false, true, false}) {
    if (is_full) cluster_->full_witness_ids = {kWitnessX, kWitnessY, kWitnessZ};
    SetSoloLeafPaused(true);
    cluster_->RunFor(1100ms);
    SetSoloLeafPaused(false);
    const WriteId write_count = cluster_->checkers[0].write_count();
    cluster_->is_writing = true;
    ASSERT_TRUE(
        cluster_->WaitUntil([&] { return cluster_->checkers[0].write_count() > write_count; }));
    cluster_->is_writing = false;
    cluster_->RunFor(150ms);
    cluster_->full_witness_ids.clear();
  }
  LoseLeaf(kSoloLeaf);
  cluster_->GetHost(kSoloLeaf).disk().SetStalled(false);
  cluster_->simulator.fabric().Heal();
  cluster_->master.is_available = cluster_->is_writing = true;
  cluster_->StartLeaf(kSoloLeaf);
  ExpectServiceFrom(kSoloLeaf);
}

TEST_F(WitnessLogTest, ForceContinuesFromTheRecordsBeforeTheGap) {
  options_.witness_log_limit = 20'000;
  StartSoloLeaf();
  const Lsn witnessed_lsn = cluster_->GetLeaf(kSoloLeaf)->log->GetCommittedPosition(0).lsn;
  ASSERT_FALSE(GetPartition().has_witness_log_gap());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return GetPartition().has_witness_log_gap(); }));
  // At the report of the gap, the witness beyond the quorum can still have all records.
  cluster_->RunFor(200ms);
  LoseLeaf(kSoloLeaf);
  // The solo leaf is not known to be down, so the stale copy replays nothing by itself.
  cluster_->master.detects_failures = false;
  cluster_->StartLeaf(kStaleLeaf);
  cluster_->RunFor(1s);
  ASSERT_TRUE(cluster_->AcceptDataLoss(0, kStaleLeaf));
  ExpectServiceFrom(kStaleLeaf);
  EXPECT_GE(GetPartition().loss_point().last_lsn(), witnessed_lsn);
  EXPECT_FALSE(GetPartition().is_loss_point_witnessed());
}

class PairCrashTest : public WitnessLogTest {
 protected:
  // The stale leaf, which was the primary of partition 1, has records that the solo leaf lacks.
  void LoseSoloLeafAfterPairCrash() {
    options_.partition_count = 2;
    StartPair();
    LoseSoloLeafAfterPairCrash({});
  }

  // `tail_batch` is one of those records.
  void LoseSoloLeafAfterPairCrash(std::string_view tail_batch) {
    cluster_->RunFor(6s);
    SetSoloLeafPaused(true);
    if (!tail_batch.empty()) cluster_->GetLeaf(kStaleLeaf)->log->Append(1, tail_batch);
    cluster_->RunFor(150ms);
    cluster_->master.is_available = false;
    LoseLeaf(kSoloLeaf);
    LoseLeaf(kStaleLeaf);
    cluster_->master.is_available = true;
    cluster_->StartLeaf(kSoloLeaf);
    ASSERT_TRUE(cluster_->WaitForWrites(10s));
    ASSERT_NE(cluster_->GetPartition(1).uncompared_epoch(), 0);
    cluster_->RunFor(1s);
    solo_lsn_ = cluster_->GetLeaf(kSoloLeaf)->log->GetCommittedPosition(1).lsn;
    LoseLeaf(kSoloLeaf);
  }

  Lsn solo_lsn_ = 0;
};

TEST_F(PairCrashTest, CopyWithATailOfItsOwnTakesOver) {
  // Only the rows then show that the tail has had no effect.
  options_.active_version = cluster_version::kBaseline;
  LoseSoloLeafAfterPairCrash();
  cluster_->StartLeaf(kStaleLeaf);
  EXPECT_TRUE(cluster_->WaitForWrites(5s));
  cluster_->StartLeaf(kSoloLeaf);
  EXPECT_TRUE(cluster_->Converge());
}

TEST_F(PairCrashTest, CopyTakesOverAlthoughItsRowsEqualTheResultOfItsTail) {
  using Kind = storage::Mutation::Kind;
  options_.partition_count = 2;
  options_.replication.checkpoint_log_size = 16 << 10;
  for (const Kind kind : {Kind::kDelete, Kind::kDeleteRange}) {
    StartPair();
    std::string batch;
    storage::AppendMutation({kind, "absent", "absent-end"}, &batch);
    LoseSoloLeafAfterPairCrash(batch);
    cluster_->StartLeaf(kStaleLeaf);
    EXPECT_TRUE(cluster_->WaitForWrites(5s));
    cluster_->StartLeaf(kSoloLeaf);
    EXPECT_TRUE(cluster_->Converge());
    EXPECT_THAT(cluster_->violations, IsEmpty());
  }
}

TEST_F(PairCrashTest, ForceReplaysTheWitnessLogInPlaceOfATail) {
  LoseSoloLeafAfterPairCrash();
  cluster_->KillLeaf(kWitnessZ);
  cluster_->StartLeaf(kStaleLeaf);
  cluster_->RunFor(1s);
  ASSERT_TRUE(cluster_->AcceptDataLoss(1, kStaleLeaf));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetLeaf(kStaleLeaf)->IsServing(1); }));
  EXPECT_GE(cluster_->GetPartition(1).loss_point().last_lsn(), solo_lsn_);
}

// The witnesses know only an old position of the pair.
TEST_F(WitnessLogTest, CandidateNeedsTheAggregatorsIfTheDropWasNeverWitnessed) {
  StartPair();
  const TestCluster::DiskImage stale_image = cluster_->CaptureDisk(kStaleLeaf);
  cluster_->RunFor(500ms);
  cluster_->KillLeaf(kStaleLeaf);
  const TestCluster::DiskImage current_image = cluster_->CaptureDisk(kStaleLeaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !cluster_->IsInSync(0, kStaleLeaf); }));
  LoseLeaf(kSoloLeaf);
  RestartWithDisk(kStaleLeaf, stale_image);
  ExpectNoService();
  cluster_->SetAggregatorPaused(true);
  RestartWithDisk(kStaleLeaf, current_image);
  ExpectNoService();
  cluster_->SetAggregatorPaused(false);
  ExpectServiceFrom(kStaleLeaf);
  EXPECT_NE(GetPartition().uncompared_epoch(), 0);
}

TEST_F(WitnessLogTest, RestartedAggregatorDoesNotVerifyACandidate) {
  StartPair();
  const TestCluster::DiskImage image = cluster_->CaptureDisk(kStaleLeaf);
  cluster_->RunFor(500ms);
  cluster_->KillLeaf(kStaleLeaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !cluster_->IsInSync(0, kStaleLeaf); }));
  LoseLeaf(kSoloLeaf);
  cluster_->RestartAggregator();
  RestartWithDisk(kStaleLeaf, image);
  ExpectNoService();
}

TEST_F(WitnessLogTest, NewPrimaryRestartsAlthoughAnUnfencedWitnessHasALaterPosition) {
  StartSoloLeaf();
  // Z comes back without room for records, so it stores only the positions of the solo leaf.
  cluster_->master.is_available = false;
  cluster_->KillLeaf(kWitnessZ);
  cluster_->full_witness_ids.insert(kWitnessZ);
  cluster_->StartLeaf(kWitnessZ);
  cluster_->is_writing = false;
  cluster_->RunFor(500ms);
  // Without X and Y, the solo leaf publishes the positions of its uncommitted records.
  for (const NodeId id : {kWitnessX, kWitnessY}) SetPartitioned(kSoloLeaf, id, true);
  cluster_->is_writing = true;
  cluster_->RunFor(1s);
  cluster_->master.is_available = true;
  LoseSoloLeafAfterRefusal();
  SetPartitioned(kStaleLeaf, kWitnessZ, true);
  cluster_->StartLeaf(kStaleLeaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->IsInSync(0, kStaleLeaf); }));
  LoseLeaf(kStaleLeaf);
  SetPartitioned(kStaleLeaf, kWitnessZ, false);
  cluster_->StartLeaf(kStaleLeaf);
  ExpectServiceFrom(kStaleLeaf);
}

TEST_F(WitnessLogTest, RecordsThatAFenceHasDroppedAreSentAgainAfterACancelledTakeover) {
  for (options_.seed = 1; options_.seed <= 12; ++options_.seed) {
    SCOPED_TRACE(options_.seed);
    StartSoloLeaf();
    cluster_->master.disconnected_node_ids.insert(kSoloLeaf);
    cluster_->is_writing = false;
    cluster_->StartLeaf(kStaleLeaf);
    ASSERT_TRUE(cluster_->WaitUntil([&] { return GetPartition().candidate_node_id() != 0; }));
    cluster_->RunFor(200ms);
    ReplicatedLog& log = *cluster_->GetLeaf(kSoloLeaf)->log;
    log.Append(0, {});
    cluster_->KillLeaf(kStaleLeaf);
    cluster_->master.disconnected_node_ids.clear();
    // Records are in flight whenever a witness answers.
    for (int count = 0; count < 4000; ++count) {
      cluster_->RunFor(250us);
      log.Append(0, {});
    }
    cluster_->is_writing = true;
    ExpectServiceFrom(kSoloLeaf);
    cluster_->RunFor(1s);
    EXPECT_FALSE(GetPartition().has_witness_log_gap());
    ExpectTakeover();
    EXPECT_THAT(cluster_->violations, IsEmpty());
  }
}

// After its restart, the solo leaf can send neither its earlier log nor a snapshot.
TEST_F(WitnessLogTest, StaleCopyReplacesASoloLeafWithDamagedRows) {
  options_.replication.checkpoint_log_size = 16 << 10;
  StartSoloLeaf();
  cluster_->RunFor(10s);
  cluster_->KillLeaf(kSoloLeaf);
  cluster_->GetHost(kSoloLeaf).disk().SetSnapshotError(
      MakeError(errors::kCorruption, "damaged block"));
  cluster_->StartLeaf(kSoloLeaf);
  ExpectServiceFrom(kSoloLeaf);
  cluster_->StartLeaf(kStaleLeaf);
  ExpectServiceFrom(kStaleLeaf);
  cluster_->GetHost(kSoloLeaf).disk().SetSnapshotError(OkStatus());
  EXPECT_TRUE(cluster_->Converge());
}

TEST_F(WitnessLogTest, PartitionThatHasBeenSoloSinceBeforeWitnessLogsReportsAGap) {
  StartSoloLeaf();
  cluster_->KillLeaf(kSoloLeaf);
  cluster_->master.ApplyRule(0, [](topology::LeafLookup, Partition* partition) {
    partition->clear_witness_log_epoch();
    return true;
  });
  cluster_->StartLeaf(kSoloLeaf);
  ExpectServiceFrom(kSoloLeaf);
  EXPECT_TRUE(GetPartition().has_witness_log_gap());
  cluster_->StartLeaf(kStaleLeaf);
  EXPECT_TRUE(cluster_->Converge());
  EXPECT_FALSE(GetPartition().has_witness_log_gap());
}

TEST_F(WitnessLogTest, SoloLeafThatReturnsAtAnyStepOfATakeoverLosesNothing) {
  for (int step = 0; step < 16; ++step) {
    SCOPED_TRACE(step);
    options_.seed = 100 + step;
    StartSoloLeaf();
    step % 2 == 0 ? SetSoloLeafPaused(true) : LoseLeaf(kSoloLeaf);
    cluster_->StartLeaf(kStaleLeaf);
    ASSERT_TRUE(cluster_->WaitUntil([&] { return GetPartition().candidate_node_id() != 0; }));
    cluster_->RunFor(step < 4 ? 5ms * step : 520ms + 3ms * step);
    step % 2 == 0 ? SetSoloLeafPaused(false) : cluster_->StartLeaf(kSoloLeaf);
    EXPECT_TRUE(cluster_->WaitForWrites(2s));
    EXPECT_TRUE(cluster_->Converge());
    EXPECT_THAT(cluster_->violations, IsEmpty());
  }
}

}  // namespace
}  // namespace twinleaf::replication
