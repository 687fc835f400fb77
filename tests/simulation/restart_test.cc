#include <gtest/gtest-spi.h>

#include "base/errors.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/support/programs/key_value_program.h"

// Restarts with old disks, with the real control plane, witnesses and aggregators.
namespace twinleaf::simulation {
namespace {

using namespace std::chrono_literals;
using test_support::Step;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using topology::NodeChange;
using topology::Partition;
using Image = simulated_io::SimulatedDisk::Image;

// Each partition has a counter that equals the number of acknowledged WriteEveryPartition() calls.
class RestartTest : public ControlPlaneFixture {
 protected:
  void StartPair(ClusterOptions options = {.aggregator_count = 5, .leaf_count = 2}) {
    options.witness_log_limit = witness_log_limit_;
    StartCluster(options);
    leaf_ = &cluster_->GetPrimary(0);
    partner_ = cluster_->FindPartner(*leaf_);
    write_count_ = 0;
    WriteEveryPartition();
  }

  StatusOr<std::string> RunStep(const Step& step, int aggregator_index = 0,
                                const test_support::ScriptOptions& options = {}) {
    std::string value;
    TL_RETURN_IF_ERROR(cluster_->RunClient(
        cluster_->GetAggregator(aggregator_index), [&](access::DataClient& client) {
          TL_ASSIGN_OR_RETURN(const auto rows,
                              test_support::RunScript(*client.CreateSession(), {step}, options));
          if (!rows.empty()) value = rows.back().value;
          return OkStatus();
        }));
    return value;
  }

  void WriteEveryPartition(int aggregator_index = 0) {
    ++write_count_;
    for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
      EXPECT_EQ(RunStep({Step::Kind::kAdd, id, "counter", "1"}, aggregator_index).value_or("error"),
                std::to_string(write_count_));
    }
  }

  void ExpectServiceWithin(Duration timeout) {
    const Duration deadline = cluster_->now() + timeout;
    for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
      StatusOr<std::string> value;
      cluster_->WaitUntil(
          [&] {
            return (value = RunStep({Step::Kind::kGet, id, "counter"})).ok();
          },
          timeout);
      EXPECT_EQ(value.value_or("error"), std::to_string(write_count_)) << "partition " << id;
    }
    EXPECT_LE(cluster_->now(), deadline);
  }

  // Waits longer than any timeout of the leaves or the master.
  void ExpectRefusal(Partition::Refusal refusal) {
    cluster_->RunFor(20s);
    for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
      EXPECT_EQ(GetErrorCode(RunStep({Step::Kind::kGet, id, "counter"}).status()),
                errors::kRetryable);
      EXPECT_EQ(cluster_->GetMap().GetPartition(id).refusal(), refusal) << "partition " << id;
    }
    EXPECT_GT(CountEvents("service_refused"), 0);
  }

  bool WaitForRead(int aggregator_index = 0) {
    return cluster_->WaitUntil(
        [&] {
          return RunStep({Step::Kind::kGet, 0, "counter"}, aggregator_index).ok();
        },
        20s);
  }

  void DropPartner() {
    partner_->Kill();
    cluster_->RunFor(5s);
    WriteEveryPartition();
  }

  PartitionId FindPartitionOfOtherPair() const {
    PartitionId id = 1;
    while (FindCopy(cluster_->GetMap().GetPartition(id), leaf_->id()) != nullptr) ++id;
    return id;
  }

  void CutAllPower() {
    for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
  }

  void StartAllExcept(const SimulatedNode* excluded) {
    for (SimulatedNode& node : cluster_->nodes()) {
      if (&node != excluded) cluster_->StartNode(node);
    }
  }

  // Returns the disk that `image` replaces.
  Image RestartWithDisk(SimulatedNode& node, const Image& image) {
    node.Kill();
    Image replaced = node.disk().CaptureImage();
    node.disk().RestoreImage(image);
    cluster_->StartNode(node);
    return replaced;
  }

  void RestartWithEmptyCopies(SimulatedNode& leaf) {
    leaf.Kill();
    for (const char* name : {"/data/shard-0/log", "/data/shard-0/rows"}) {
      const std::vector<std::string> files =
          leaf.disk().ListDirectory(name).value_or(std::vector<std::string>());
      for (const std::string& file : files) {
        ASSERT_EQ(leaf.disk().RemoveFile(fmt::format("{}/{}", name, file)), OkStatus());
      }
    }
    cluster_->StartNode(leaf);
    cluster_->RunFor(10s);
  }

  Status ForceChange(NodeChange::Action action, const SimulatedNode& leaf) {
    topology::MapChange change;
    change.mutable_node()->set_action(action);
    change.mutable_node()->add_nodes(leaf.name());
    change.mutable_node()->set_accepts_data_loss(true);
    return cluster_->SubmitChange(cluster_->GetMaster(), change);
  }

  std::vector<SimulatedNode*> GetWitnesses() {
    std::vector<SimulatedNode*> witnesses;
    for (const NodeId id : GetState().partitions(0).witness_ids()) {
      witnesses.push_back(cluster_->FindNode(id));
    }
    return witnesses;
  }

  static std::vector<std::string> ReadArchives(SimulatedNode& leaf) {
    std::vector<std::string> archives;
    for (const std::string& path : leaf.disk().ListFiles()) {
      if (path.find("/diverged/") == std::string::npos) continue;
      const auto file = leaf.disk().OpenFile(path, io::Disk::OpenMode::kExisting).value();
      archives.push_back(file->Read(0, file->GetSize().value()).value());
    }
    return archives;
  }

  SimulatedNode* leaf_ = nullptr;
  SimulatedNode* partner_ = nullptr;
  int write_count_ = 0;
  uint64_t witness_log_limit_ = replication::kDefaultWitnessLogLimit;
};

// The witnesses store only positions, so the writes of a leaf without a replica are on one disk.
class FullWitnessRestartTest : public RestartTest {
 protected:
  FullWitnessRestartTest() { witness_log_limit_ = 0; }
};

TEST_F(RestartTest, OldDiskWaitsForItsPartnerAfterEverythingLostPower) {
  StartPair();
  const Image image = leaf_->disk().CaptureImage();
  WriteEveryPartition();
  CutAllPower();
  leaf_->disk().RestoreImage(image);
  StartAllExcept(partner_);
  ExpectRefusal(Partition::NO_PARTNER);
  cluster_->StartNode(*partner_);
  ExpectServiceWithin(3s);
  ExpectHealthy();
}

TEST_F(RestartTest, OperatorGivesUpAPartnerThatDoesNotReturn) {
  for (const bool names_survivor : {false, true}) {
    StartPair();
    CutAllPower();
    StartAllExcept(partner_);
    ExpectRefusal(Partition::NO_PARTNER);
    EXPECT_EQ(names_survivor ? ForceChange(NodeChange::ATTACH, *leaf_)
                             : ForceChange(NodeChange::REMOVE, *partner_),
              OkStatus());
    ExpectServiceWithin(1s);
  }
}

TEST_F(RestartTest, ForceIsRefusedForALeafThatServes) {
  StartPair();
  EXPECT_EQ(GetErrorCode(ForceChange(NodeChange::ATTACH, *leaf_)), errors::kInvalidArgument);
}

TEST_F(FullWitnessRestartTest, OnlyCopyWithAnOldDiskRefusesWhateverTheAggregatorsRemember) {
  for (const bool is_paused : {true, false}) {
    StartPair();
    DropPartner();
    const Image image = leaf_->disk().CaptureImage();
    WriteEveryPartition(/*aggregator_index=*/1);
    is_paused ? cluster_->GetAggregator(1).SetPaused(true) : CutAllPower();
    const Image current_image = RestartWithDisk(*leaf_, image);
    StartAllExcept(partner_);
    ExpectRefusal(Partition::OLD_DISK);
    RestartWithDisk(*leaf_, current_image);
    ExpectServiceWithin(2s);
  }
}

TEST_F(RestartTest, OnlyCopyRestartsAfterEverythingLostPower) {
  for (const int aggregator_count : {1, 2, 3, 5}) {
    SCOPED_TRACE(aggregator_count);
    StartPair({.aggregator_count = aggregator_count, .leaf_count = 2});
    DropPartner();
    CutAllPower();
    StartAllExcept(partner_);
    ExpectServiceWithin(3s);
  }
}

TEST_F(RestartTest, OnlyCopyRestartsWithoutDeadWitnesses) {
  StartPair({.aggregator_count = 7, .leaf_count = 2});
  DropPartner();
  // The first has been replaced at the restart, and the second has not.
  for (const Duration delay : {5s, 0s}) {
    std::vector<SimulatedNode*> witnesses = GetWitnesses();
    std::erase(witnesses, &cluster_->GetAggregator(0));
    witnesses.front()->LosePower();
    cluster_->RunFor(delay);
  }
  leaf_->LosePower();
  cluster_->StartNode(*leaf_);
  ExpectServiceWithin(2s);
}

TEST_F(RestartTest, OnlyCopyWaitsForAQuorumOfWitnesses) {
  StartPair({.aggregator_count = 8, .leaf_count = 2});
  DropPartner();
  const std::vector<SimulatedNode*> witnesses = GetWitnesses();
  for (SimulatedNode* node : {leaf_, witnesses[0], witnesses[1]}) node->LosePower();
  cluster_->StartNode(*leaf_);
  ExpectRefusal(Partition::NO_WITNESS_QUORUM);
  cluster_->StartNode(*witnesses[0]);
  ExpectServiceWithin(4s);
}

TEST_F(RestartTest, OneLeafOfAPairReturnsWhileTheAggregatorsRun) {
  StartPair();
  // The witnesses' position covers what an earlier boot of an aggregator has acknowledged.
  WriteEveryPartition(/*aggregator_index=*/1);
  cluster_->GetAggregator(1).Kill();
  cluster_->StartNode(cluster_->GetAggregator(1));
  cluster_->RunFor(1s);
  WriteEveryPartition();
  for (SimulatedNode* node : {leaf_, partner_}) node->LosePower();
  cluster_->StartNode(*leaf_);
  ExpectServiceWithin(4s);
  WriteEveryPartition();
  cluster_->StartNode(*partner_);
  ExpectHealthy();
  EXPECT_THAT(ReadArchives(*partner_), IsEmpty());
}

TEST_F(RestartTest, OldDiskWithoutItsPartnerWaitsForAPausedAggregator) {
  StartPair();
  const Image image = leaf_->disk().CaptureImage();
  WriteEveryPartition(/*aggregator_index=*/1);
  cluster_->GetAggregator(1).SetPaused(true);
  partner_->LosePower();
  RestartWithDisk(*leaf_, image);
  ExpectRefusal(Partition::NO_PARTNER);
  cluster_->GetAggregator(1).SetPaused(false);
  ExpectRefusal(Partition::OLD_DISK);
  cluster_->StartNode(*partner_);
  ExpectServiceWithin(3s);
}

TEST_F(FullWitnessRestartTest, OldDiskAndItsDroppedPartnerDoNotServeByTheirOldMap) {
  StartPair();
  SetElectionManual(true);
  cluster_->RunFor(2s);
  const Image image = leaf_->disk().CaptureImage();
  // No node has saved the map of the drop yet, so only the voters' registers hold it.
  partner_->Kill();
  cluster_->RunFor(300ms);
  WriteEveryPartition();
  CutAllPower();
  leaf_->disk().RestoreImage(image);
  for (const SimulatedNode* witness : GetWitnesses()) {
    cluster_->fabric().SetBlocked(witness->name(), partner_->name(), true);
  }
  SimulatedNode& master = cluster_->GetMaster();
  StartAllExcept(&master);
  cluster_->RunFor(10s);
  for (int index = 1; index < cluster_->options().aggregator_count; ++index) {
    for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
      EXPECT_FALSE(RunStep({Step::Kind::kGet, id, "counter"}, index).ok());
    }
  }
  cluster_->fabric().Heal();
  cluster_->StartNode(master);
  ExpectRefusal(Partition::OLD_DISK);
}

TEST_F(RestartTest, EventReportsOnlyTheDropOfACopyWhoseLeafIsUp) {
  StartPair();
  const Image image = leaf_->disk().CaptureImage();
  for (int round = 0; round < 4; ++round) WriteEveryPartition();
  CutAllPower();
  leaf_->disk().RestoreImage(image);
  StartAllExcept(nullptr);
  ExpectHealthy();
  const auto event_count = CountEvents("replica_dropped");
  EXPECT_GT(event_count, 0);
  DropPartner();
  EXPECT_EQ(CountEvents("replica_dropped"), event_count);
}

TEST_F(RestartTest, PairRestartsWithoutAMaster) {
  StartPair();
  SetElectionManual(true);
  cluster_->RunFor(2s);
  CutAllPower();
  StartAllExcept(&cluster_->GetMaster());
  cluster_->RunFor(2s);
  WriteEveryPartition(/*aggregator_index=*/1);
}

// The leaf dies before, while and after it learns that it has the only copy.
TEST_F(RestartTest, EverythingLosesPowerAtAnyStepOfADrop) {
  for (int step = 0; step < 40; ++step) {
    SCOPED_TRACE(step);
    StartPair({.seed = 400U + step, .leaf_count = 2, .partition_count = 2});
    partner_->Kill();
    cluster_->RunFor(500us * step);
    CutAllPower();
    StartAllExcept(nullptr);
    ExpectServiceWithin(3s);
  }
}

TEST_F(FullWitnessRestartTest, ForcedLossSavesTheDivergedCopy) {
  StartPair();
  partner_->Kill();
  cluster_->RunFor(2s);
  EXPECT_TRUE(RunStep({Step::Kind::kPut, 0, "key", "abandoned value"}).ok());
  leaf_->Kill();
  cluster_->StartNode(*partner_);
  cluster_->RunFor(2s);
  EXPECT_EQ(ForceChange(NodeChange::DETACH, *leaf_), OkStatus());
  ExpectServiceWithin(1s);
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(0));
  cluster_->StartNode(*leaf_);
  EXPECT_EQ(cluster_->ChangeNode(NodeChange::ATTACH, *leaf_), OkStatus());
  ExpectHealthy();
  EXPECT_THAT(ReadArchives(*leaf_), Contains(HasSubstr("abandoned value")));
  EXPECT_EQ(probe.GetErrorCount(), 0);
}

TEST_F(FullWitnessRestartTest, LeafThatWasRemovedByForceSavesItsCopies) {
  StartPair();
  DropPartner();
  EXPECT_TRUE(RunStep({Step::Kind::kPut, 0, "key", "abandoned value"}).ok());
  leaf_->Kill();
  cluster_->StartNode(*partner_);
  cluster_->RunFor(2s);
  EXPECT_EQ(ForceChange(NodeChange::REMOVE, *leaf_), OkStatus());
  cluster_->RunFor(2s);
  cluster_->StartNode(*leaf_);
  cluster_->RunFor(2s);
  EXPECT_THAT(ReadArchives(*leaf_), Contains(HasSubstr("abandoned value")));
}

TEST_F(FullWitnessRestartTest, DivergedCopyStaysUntilItsDiskHasRoomToSaveIt) {
  for (const NodeChange::Action action : {NodeChange::DETACH, NodeChange::REMOVE}) {
    StartPair();
    DropPartner();
    EXPECT_TRUE(RunStep({Step::Kind::kPut, 0, "key", "abandoned value"}).ok());
    leaf_->Kill();
    cluster_->StartNode(*partner_);
    cluster_->RunFor(2s);
    EXPECT_EQ(ForceChange(action, *leaf_), OkStatus());
    cluster_->RunFor(2s);
    leaf_->disk().SetNearlyFull(true);
    cluster_->StartNode(*leaf_);
    if (action == NodeChange::DETACH) {
      EXPECT_EQ(cluster_->ChangeNode(NodeChange::ATTACH, *leaf_), OkStatus());
    }
    cluster_->RunFor(3s);
    EXPECT_THAT(ReadArchives(*leaf_), IsEmpty());
    leaf_->disk().SetNearlyFull(false);
    cluster_->RunFor(15s);
    EXPECT_THAT(ReadArchives(*leaf_), Contains(HasSubstr("abandoned value")));
  }
}

// The aggregator hears nothing, so the leaves commit the transaction among themselves.
TEST_F(FullWitnessRestartTest, OldDiskDoesNotForgetAVoteThatOnlyAnotherLeafHasCounted) {
  for (const bool is_only_copy : {true, false}) {
    StartPair({.aggregator_count = 5});
    if (is_only_copy) DropPartner();
    const PartitionId other_id = FindPartitionOfOtherPair();
    const Image image = leaf_->disk().CaptureImage();
    SimulatedNode& coordinator = cluster_->GetAggregator(1);
    coordinator.StartClient(0, [&, other_id](access::DataClient& client) {
      const auto session = client.CreateSession();
      session->BeginTransaction({});
      EXPECT_TRUE(test_support::RunScript(*session, {{Step::Kind::kPut, 0, "key", "value"},
                                                     {Step::Kind::kPut, other_id, "key", "value"}})
                      .ok());
      cluster_->fabric().SetBlocked(leaf_->name(), coordinator.name(), true);
      session->Commit().IgnoreError();
    });
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      return RunStep({Step::Kind::kGet, other_id, "key"}).value_or("") == "value";
    }));
    partner_->LosePower();
    leaf_->LosePower();
    cluster_->fabric().BreakConnections(leaf_->name(), coordinator.name());
    cluster_->fabric().Heal();
    RestartWithDisk(*leaf_, image);
    cluster_->RunFor(10s);
    EXPECT_EQ(GetState().partitions(0).refusal(), Partition::OLD_DISK);
  }
}

TEST_F(RestartTest, LeavesResolveATransactionAlthoughTheirLinksAreInBackoff) {
  StartPair({.aggregator_count = 5, .leaf_count = 16, .partition_count = 16});
  // A witness's link is in use, and so is replaced anyway.
  const auto has_witness = [&](const SimulatedNode& leaf, const SimulatedNode& witness) {
    return std::ranges::any_of(GetState().partitions(), [&](const Partition& partition) {
      return partition.primary_node_id() == leaf.id() &&
             std::ranges::count(partition.witness_ids(), witness.id()) != 0;
    });
  };
  PartitionId other_id = 0;
  SimulatedNode* other = leaf_;
  while (other == leaf_ || other == partner_ || has_witness(*leaf_, *other) ||
         has_witness(*other, *leaf_)) {
    other = &cluster_->GetPrimary(++other_id);
  }
  // The first resolution opens the links.
  for (const int index : {1, 2}) {
    SimulatedNode& coordinator = cluster_->GetAggregator(index);
    const std::string key = coordinator.name();
    coordinator.StartClient(0, [&](access::DataClient& client) {
      const auto session = client.CreateSession();
      session->BeginTransaction({});
      EXPECT_TRUE(test_support::RunScript(*session, {{Step::Kind::kPut, 0, key, "value"},
                                                     {Step::Kind::kPut, other_id, key, "value"}})
                      .ok());
      cluster_->fabric().SetBlocked(leaf_->name(), coordinator.name(), true);
      session->Commit().IgnoreError();
    });
    cluster_->RunFor(50ms);
    coordinator.Kill();
    cluster_->RunFor(8s);
    EXPECT_EQ(RunStep({Step::Kind::kGet, other_id, key}).value_or("error"), "value");
    cluster_->fabric().StallConnections(leaf_->name(), other->name());
    cluster_->fabric().StallConnections(other->name(), leaf_->name());
  }
}

// The old disk has only the prepare record, and would abort it for lack of an outcome elsewhere.
TEST_F(RestartTest, OldDiskDoesNotForgetACommitWhoseOutcomesAreDeleted) {
  StartPair({.aggregator_count = 5});
  const PartitionId other_id = FindPartitionOfOtherPair();
  ASSERT_TRUE(cluster_
                  ->RunClient(cluster_->GetAggregator(0),
                              [&](access::DataClient& client) {
                                return test_support::RunScript(
                                           *client.CreateSession(),
                                           {{Step::Kind::kPut, 0, "key", "value"},
                                            {Step::Kind::kPut, other_id, "key", "value"}})
                                    .status();
                              })
                  .ok());
  const Image image = leaf_->disk().CaptureImage();
  cluster_->RunFor(1s);
  // This record carries the deletion of the outcome.
  ASSERT_TRUE(RunStep({Step::Kind::kPut, other_id, "other", "value"}).ok());
  for (SimulatedNode* node : {leaf_, partner_}) node->LosePower();
  RestartWithDisk(*leaf_, image);
  cluster_->RunFor(10s);
  EXPECT_EQ(GetState().partitions(0).refusal(), Partition::OLD_DISK);
  EXPECT_EQ(RunStep({Step::Kind::kGet, 0, "key"}).value_or("error"), "error");
  cluster_->StartNode(*partner_);
  ExpectServiceWithin(3s);
  EXPECT_EQ(RunStep({Step::Kind::kGet, 0, "key"}).value_or("error"), "value");
}

TEST_F(RestartTest, PartnerThatFailsDuringItsRemovalStaysEvidenceUntilItsDropIsLogged) {
  StartPair({.aggregator_count = 5, .leaf_count = 4});
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::REMOVE, *partner_), OkStatus());
  partner_->Kill();
  while (cluster_->GetMap().GetPartition(0).drop_epoch() == 0) cluster_->RunFor(10us);
  leaf_->LosePower();
  cluster_->GetAggregator(4).Kill();
  cluster_->RunFor(5s);
  StartAllExcept(nullptr);
  ExpectServiceWithin(10s);
}

// The reply to a committed write is lost, so only a reader can learn its position.
class LostReplyTest : public RestartTest {
 protected:
  void CommitWithoutReply() {
    SimulatedNode& coordinator = cluster_->GetAggregator(1);
    coordinator.StartClient(0, [&](access::DataClient& client) {
      const auto session = client.CreateSession();
      session->BeginTransaction({});
      EXPECT_TRUE(test_support::RunScript(*session, {{Step::Kind::kPut, 0, "key", "value"}}).ok());
      cluster_->fabric().SetBlocked(leaf_->name(), coordinator.name(), true);
      session->Commit().IgnoreError();
    });
    cluster_->RunFor(50ms);
  }

  // The pair loses power, and `first` returns alone with `image`.
  void ExpectVetoOfOldDisk(SimulatedNode& first, const Image& image, SimulatedNode& second) {
    for (SimulatedNode* node : {leaf_, partner_}) node->LosePower();
    cluster_->fabric().BreakConnections(leaf_->name(), cluster_->GetAggregator(1).name());
    cluster_->fabric().Heal();
    RestartWithDisk(first, image);
    cluster_->RunFor(10s);
    EXPECT_EQ(GetState().partitions(0).refusal(), Partition::OLD_DISK);
    cluster_->StartNode(second);
    ExpectServiceWithin(3s);
    EXPECT_EQ(RunStep({Step::Kind::kGet, 0, "key"}).value_or("error"), "value");
  }
};

TEST_F(LostReplyTest, OldDiskDoesNotForgetAWriteThatOnlyAReaderHasSeen) {
  for (const bool is_scan : {false, true}) {
    StartPair();
    const Image image = leaf_->disk().CaptureImage();
    CommitWithoutReply();
    ASSERT_EQ(RunStep({Step::Kind::kGet, 0, "key"}, 0, {.is_scan = is_scan}).value_or("error"),
              "value");
    ExpectVetoOfOldDisk(*leaf_, image, *partner_);
  }
}

TEST_F(LostReplyTest, OldDiskDoesNotForgetAWriteThatOnlyAnErrorHasRevealed) {
  StartPair();
  const Image image = leaf_->disk().CaptureImage();
  CommitWithoutReply();
  const Status status =
      cluster_->RunClient(cluster_->GetAggregator(0), [](access::DataClient& client) {
        const auto session = client.CreateSession();
        session->BeginTransaction(access::Isolation::kRepeatableRead);
        return test_support::RunScript(*session, {{Step::Kind::kRequireAbsent, 0, "key"}}).status();
      });
  ASSERT_EQ(GetErrorCode(status), errors::kDuplicateEntry);
  ExpectVetoOfOldDisk(*leaf_, image, *partner_);
}

TEST_F(LostReplyTest, OldDiskDoesNotForgetAWriteThatWasReadFromTheFormerPrimary) {
  StartPair();
  const Image image = partner_->disk().CaptureImage();
  CommitWithoutReply();
  const auto read_after_move = [&](access::DataClient& client) -> Status {
    const auto session = client.CreateSession();
    session->BeginTransaction(access::Isolation::kRepeatableRead);
    TL_RETURN_IF_ERROR(session->AcquireTransactionSnapshot());
    leaf_->RequestStop();
    while (&cluster_->GetPrimary(0) == leaf_) io::SleepFiber(10us);
    partner_->LosePower();
    io::SleepFiber(20ms);
    TL_ASSIGN_OR_RETURN(const auto rows,
                        test_support::RunScript(*session, {{Step::Kind::kGet, 0, "key"}}));
    EXPECT_EQ(rows.size(), 1);
    return OkStatus();
  };
  ASSERT_EQ(cluster_->RunClient(cluster_->GetAggregator(0), read_after_move), OkStatus());
  ExpectVetoOfOldDisk(*partner_, image, *leaf_);
}

TEST_F(RestartTest, FirstAggregatorWithItsInitialDiskAcknowledgesNoChangeWhileItIsAlone) {
  cluster_ = std::make_unique<SimulatedCluster>(ClusterOptions{});
  SimulatedNode& first = cluster_->GetAggregator(0);
  const Image image = first.disk().CaptureImage();
  ExpectHealthy();
  CutAllPower();
  cluster_->ForgetMaps();
  RestartWithDisk(first, image);
  cluster_->RunFor(5s);
  EXPECT_EQ(GetErrorCode(AddCatalogEntry(first, "lost")), errors::kNoMaster);
}

// The first aggregator returns with the disk that `twinleaf init` left, while all others are down.
class InitialDiskTest : public RestartTest {
 protected:
  void SetUp() override {
    cluster_ = std::make_unique<SimulatedCluster>(ClusterOptions{.leaf_count = 2});
    first_ = &cluster_->GetAggregator(0);
    const Image image = first_->disk().CaptureImage();
    ExpectHealthy();
    ASSERT_EQ(AddCatalogEntry(*first_, "original"), OkStatus());
    cluster_->RunFor(3s);
    CutAllPower();
    cluster_->StopCheckingMaps();
    RestartWithDisk(*first_, image);
  }

  static bool HasOriginalEntry(const SimulatedNode& node) {
    return node.GetMap()->state().catalog().entries().contains("original");
  }

  SimulatedNode* first_ = nullptr;
};

TEST_F(InitialDiskTest, NewLeafDoesNotConfirmIt) {
  cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/true));
  cluster_->RunFor(5s);
  EXPECT_EQ(GetErrorCode(AddCatalogEntry(*first_, "lost")), errors::kNoMaster);
  StartAllExcept(nullptr);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return AddCatalogEntry(*first_, "later").ok(); }));
  for (const SimulatedNode& node : cluster_->nodes()) {
    EXPECT_TRUE(cluster_->WaitUntil([&] { return HasOriginalEntry(node); })) << node.name();
  }
}

TEST_F(InitialDiskTest, NodeStopsInsteadOfAdoptingASecondHistory) {
  for (int i = 0; i < 2; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
  cluster_->RunFor(5s);
  for (int i = 0; i < 50; ++i) ASSERT_EQ(AddCatalogEntry(*first_, std::to_string(i)), OkStatus());
  cluster_->SetTerminationAllowed(true);
  for (SimulatedNode* node : {&cluster_->GetAggregator(1), &cluster_->GetLeaf(0)}) {
    for (int start = 0; start < 2; ++start) {
      cluster_->StartNode(*node);
      EXPECT_TRUE(HasOriginalEntry(*node));
      cluster_->RunFor(5s);
      EXPECT_FALSE(node->is_running());
    }
  }
}

TEST_F(RestartTest, SoleVoterAcceptsChangesAsSoonAsThePartitionsArePlaced) {
  cluster_ =
      std::make_unique<SimulatedCluster>(ClusterOptions{.aggregator_count = 1, .leaf_count = 1});
  while (cluster_->GetAggregator(0).GetMap()->state().home_leaf_ids().empty()) {
    cluster_->RunFor(100us);
  }
  EXPECT_EQ(AddCatalogEntry(cluster_->GetAggregator(0), "first"), OkStatus());
}

TEST_F(RestartTest, SoleVoterWithAnOldDiskReturnsToTheHistoryOfItsLeaf) {
  cluster_ =
      std::make_unique<SimulatedCluster>(ClusterOptions{.aggregator_count = 1, .leaf_count = 1});
  SimulatedNode& aggregator = cluster_->GetAggregator(0);
  cluster_->RunFor(5s);
  const Image image = aggregator.disk().CaptureImage();
  for (int i = 0; i < 5; ++i) ASSERT_EQ(AddCatalogEntry(aggregator, std::to_string(i)), OkStatus());
  cluster_->RunFor(1s);
  cluster_->StopCheckingMaps();
  cluster_->GetLeaf(0).SetPaused(true);
  RestartWithDisk(aggregator, image);
  cluster_->RunFor(1s);
  cluster_->GetLeaf(0).SetPaused(false);
  cluster_->RunFor(5s);
  EXPECT_TRUE(aggregator.is_running());
  EXPECT_TRUE(aggregator.GetMap()->state().catalog().entries().contains("0"));
}

// The original disk of a leaf has a record that was in flight. With an older disk and no master,
// the pair has acknowledged another record at that position.
class PositionReuseTest : public RestartTest {
 protected:
  void SetUp() override {
    StartPair();
    SetElectionManual(true);
    cluster_->RunFor(2s);
    const Image old_image = leaf_->disk().CaptureImage();
    partner_->SetPaused(true);
    for (int i = 0; i < 5; ++i) {
      cluster_->GetAggregator(1).StartClient(0, [i](access::DataClient& client) {
        test_support::RunScript(*client.CreateSession(),
                                {{Step::Kind::kPut, 0, "pending" + std::to_string(i), "in flight"}})
            .IgnoreError();
      });
    }
    cluster_->RunFor(50ms);
    CutAllPower();
    original_image_ = RestartWithDisk(*leaf_, old_image);
    StartAllExcept(&cluster_->GetMaster());
    cluster_->RunFor(2s);
    for (int i = 0; i < 5; ++i) WriteEveryPartition(/*aggregator_index=*/1);
  }

  Image original_image_;
};

TEST_F(PositionReuseTest, OriginalDiskIsSavedAndRebuiltAfterALaterEpoch) {
  StartAllExcept(nullptr);
  ExpectHealthy();
  leaf_->Kill();
  cluster_->RunFor(2s);
  RestartWithDisk(*leaf_, original_image_);
  ExpectHealthy();
  ExpectServiceWithin(1s);
  EXPECT_EQ(RunStep({Step::Kind::kGet, 0, "pending0"}).value_or("error"), "");
  EXPECT_THAT(ReadArchives(*leaf_), Contains(HasSubstr("in flight")));
}

TEST_F(PositionReuseTest, OriginalDiskStopsThePartitionWithinTheSameEpoch) {
  CutAllPower();
  RestartWithDisk(*leaf_, original_image_);
  StartAllExcept(nullptr);
  cluster_->RunFor(10s);
  EXPECT_EQ(GetState().partitions(0).refusal(), Partition::DIVERGED_COPY);
  EXPECT_EQ(ForceChange(NodeChange::ATTACH, *partner_), OkStatus());
  ExpectServiceWithin(3s);
}

TEST_F(RestartTest, TailThatARestartedPrimaryLacksIsSaved) {
  StartPair({.aggregator_count = 1, .leaf_count = 2});
  SimulatedNode& aggregator = cluster_->GetAggregator(0);
  DropPartner();
  cluster_->RunFor(300ms);  // The image must have the close records of these writes.
  const Image leaf_image = leaf_->disk().CaptureImage();
  const Image aggregator_image = aggregator.disk().CaptureImage();
  cluster_->StartNode(*partner_);
  ExpectHealthy();
  ASSERT_TRUE(RunStep({Step::Kind::kPut, 0, "key", "acknowledged value"}).ok());
  CutAllPower();
  cluster_->ForgetMaps();
  EXPECT_EQ(partner_->disk().RemoveFile("/data/control/map"), OkStatus());
  EXPECT_EQ(partner_->disk().RemoveFile("/data/control/register"), OkStatus());
  RestartWithDisk(*leaf_, leaf_image);
  RestartWithDisk(aggregator, aggregator_image);
  cluster_->RunFor(5s);
  cluster_->StartNode(*partner_);
  cluster_->RunFor(5s);
  EXPECT_THAT(ReadArchives(*partner_), Contains(HasSubstr("acknowledged value")));
}

TEST_F(FullWitnessRestartTest, ForceWaitsForTheStalePartnerInsteadOfPromotingAnEmptySpare) {
  StartPair({.aggregator_count = 5, .leaf_count = 2, .spare_count = 1});
  const SimulatedNode& spare = cluster_->GetLeaf(2);
  partner_->Kill();
  while (FindCopy(GetState().partitions(0), spare.id()) == nullptr) cluster_->RunFor(100us);
  leaf_->LosePower();
  cluster_->RunFor(3s);
  EXPECT_THAT(GetMessage(ForceChange(NodeChange::REMOVE, *leaf_)), HasSubstr(partner_->name()));
  cluster_->StartNode(*partner_);
  cluster_->RunFor(2s);
  EXPECT_EQ(ForceChange(NodeChange::REMOVE, *leaf_), OkStatus());
  ExpectServiceWithin(1s);
}

TEST_F(FullWitnessRestartTest, ForceDoesNotAttachAnEmptySpareBesideAnOldDisk) {
  StartPair({.aggregator_count = 5, .leaf_count = 2, .spare_count = 1});
  const SimulatedNode& spare = cluster_->GetLeaf(2);
  DropPartner();
  const Image image = leaf_->disk().CaptureImage();
  WriteEveryPartition();
  while (FindCopy(GetState().partitions(0), spare.id()) == nullptr) cluster_->RunFor(100us);
  RestartWithDisk(*leaf_, image);
  ExpectRefusal(Partition::OLD_DISK);
  EXPECT_EQ(GetErrorCode(ForceChange(NodeChange::ATTACH, spare)), errors::kInvalidArgument);
}

TEST_F(FullWitnessRestartTest, ForcePrefersTheStalePartnerToAnEmptiedCopy) {
  StartPair();
  DropPartner();
  RestartWithEmptyCopies(*leaf_);
  EXPECT_EQ(GetErrorCode(ForceChange(NodeChange::ATTACH, *leaf_)), errors::kInvalidArgument);
  cluster_->StartNode(*partner_);
  cluster_->RunFor(2s);
  ASSERT_EQ(ForceChange(NodeChange::ATTACH, *leaf_), OkStatus());
  --write_count_;
  ExpectServiceWithin(5s);
}

TEST_F(RestartTest, ForceAttachesAnEmptiedCopyOnlyAfterTheForcedRemovalOfItsPartner) {
  StartPair({.aggregator_count = 5, .leaf_count = 4});
  for (const SimulatedNode* other : cluster_->leaves()) {
    if (other != partner_) cluster_->fabric().SetBlocked(leaf_->name(), other->name(), true);
  }
  topology::MapChange removal;
  removal.mutable_node()->set_action(NodeChange::REMOVE);
  for (const SimulatedNode* leaf : {leaf_, partner_})
    removal.mutable_node()->add_nodes(leaf->name());
  ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), removal), OkStatus());
  partner_->Kill();
  cluster_->RunFor(8s);
  RestartWithEmptyCopies(*leaf_);
  ASSERT_EQ(GetState().partitions(0).refusal(), Partition::EMPTY_COPY);
  EXPECT_THAT(GetMessage(ForceChange(NodeChange::ATTACH, *leaf_)), HasSubstr(partner_->name()));
  EXPECT_EQ(ForceChange(NodeChange::REMOVE, *partner_), OkStatus());
  EXPECT_EQ(ForceChange(NodeChange::ATTACH, *leaf_), OkStatus());
  EXPECT_NE(GetState().partitions(0).loss_epoch(), 0);
}

// Every disk but the partner's is old, which no evidence can detect.
TEST_F(RestartTest, CopyWithRecordsThatThePrimaryLacksStopsService) {
  StartPair();
  DropPartner();
  std::map<SimulatedNode*, Image> images;
  for (SimulatedNode& node : cluster_->nodes()) images[&node] = node.disk().CaptureImage();
  images.erase(partner_);
  cluster_->StartNode(*partner_);
  cluster_->RunFor(500ms);
  // A replica's log shows a record as committed only through later ones.
  for (int round = 0; round < 4; ++round) WriteEveryPartition();
  CutAllPower();
  for (const auto& [node, image] : images) node->disk().RestoreImage(image);
  cluster_->ForgetMaps();
  EXPECT_EQ(partner_->disk().RemoveFile("/data/control/map"), OkStatus());
  StartAllExcept(partner_);
  cluster_->RunFor(3s);
  cluster_->StartNode(*partner_);
  ExpectRefusal(Partition::DIVERGED_COPY);
  leaf_->Kill();
  cluster_->StartNode(*leaf_);
  ExpectRefusal(Partition::DIVERGED_COPY);
  EXPECT_EQ(ForceChange(NodeChange::ATTACH, *partner_), OkStatus());
  ExpectServiceWithin(1s);
  ExpectHealthy();
}

// The commit record is lazy, so the replica dies with only the prepare record.
TEST_F(FullWitnessRestartTest, ForceKeepsATransactionThatBothLeavesHadPrepared) {
  for (const int variant : {0, 1, 2, 3}) {
    const bool is_anchor_forced = variant % 2 == 0;
    StartPair({.aggregator_count = 5});
    const PartitionId other_id = FindPartitionOfOtherPair();
    SimulatedNode& primary = cluster_->GetPrimary(is_anchor_forced ? 0 : other_id);
    SimulatedNode& replica = *cluster_->FindPartner(primary);
    const auto write_both = [&](access::DataClient& client) {
      return test_support::RunScript(*client.CreateSession(),
                                     {{Step::Kind::kPut, 0, "key", "value"},
                                      {Step::Kind::kPut, other_id, "key", "value"}})
          .status();
    };
    ASSERT_EQ(cluster_->RunClient(cluster_->GetAggregator(0), write_both), OkStatus());
    // After a power loss, the decision reaches the primary long before the replica is dropped.
    variant < 2 ? replica.Kill() : replica.LosePower();
    cluster_->RunFor(200s);  // Longer than two sweeps of the outcomes.
    primary.Kill();
    cluster_->StartNode(replica);
    cluster_->RunFor(2s);
    ASSERT_EQ(ForceChange(NodeChange::DETACH, primary), OkStatus());
    cluster_->RunFor(5s);
    for (const PartitionId id : {PartitionId{0}, other_id}) {
      EXPECT_EQ(RunStep({Step::Kind::kGet, id, "key"}).value_or("error"), "value");
    }
  }
}

TEST_F(RestartTest, MasterDropsNoReplicaForARestartedPrimaryThatItDoesNotHear) {
  StartPair();
  cluster_->RunFor(1s);
  const Image image = leaf_->disk().CaptureImage();
  for (int i = 0; i < 3; ++i) WriteEveryPartition();
  cluster_->RunFor(1s);
  cluster_->fabric().SetBlocked(leaf_->name(), cluster_->GetMaster().name(), true);
  partner_->LosePower();
  RestartWithDisk(*leaf_, image);
  cluster_->RunFor(2s);
  cluster_->StartNode(*partner_);
  cluster_->fabric().Heal();
  ExpectServiceWithin(10s);
}

TEST_F(FullWitnessRestartTest, ForceDoesNotCommitAWriteThatWasRefused) {
  for (const bool restarts_partner : {false, true}) {
    StartPair();
    std::optional<Status> status;
    cluster_->GetAggregator(1).StartClient(0, [&](access::DataClient& client) {
      const auto session = client.CreateSession();
      session->BeginTransaction({});
      EXPECT_TRUE(test_support::RunScript(*session, {{Step::Kind::kPut, 0, "key", "value"}}).ok());
      cluster_->fabric().SetBlocked(leaf_->name(), partner_->name(), true);
      status = session->Commit();
    });
    cluster_->RunFor(50ms);
    leaf_->LosePower();
    if (restarts_partner) partner_->Kill();
    cluster_->StartNode(*partner_);
    cluster_->fabric().BreakConnections(leaf_->name(), partner_->name());
    cluster_->fabric().Heal();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return status.has_value(); }));
    ASSERT_EQ(GetErrorCode(*status), errors::kRetryable);
    partner_->Kill();
    cluster_->StartNode(*leaf_);
    cluster_->RunFor(2s);
    ASSERT_EQ(ForceChange(NodeChange::REMOVE, *partner_), OkStatus());
    ExpectServiceWithin(1s);
    EXPECT_EQ(RunStep({Step::Kind::kGet, 0, "key"}).value_or("error"), "");
  }
}

TEST_F(RestartTest, CopiesThatAForcedMasterDoesNotKnowCanBeChosen) {
  StartPair({.aggregator_count = 3, .leaf_count = 2});
  SimulatedNode& survivor = cluster_->GetAggregator(0);
  survivor.Kill();
  for (int i = 0; i < 2; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
  cluster_->RunFor(20s);
  WriteEveryPartition(/*aggregator_index=*/1);
  CutAllPower();
  cluster_->StartNode(survivor);
  ASSERT_EQ(cluster_->BecomeMaster(survivor, /*force=*/true), OkStatus());
  for (SimulatedNode* leaf : cluster_->leaves()) cluster_->StartNode(*leaf);
  cluster_->RunFor(20s);
  EXPECT_EQ(ForceChange(NodeChange::ATTACH, cluster_->GetLeaf(2)), OkStatus());
  ExpectServiceWithin(3s);
}

// The solo leaf is lost with three of five voters, while all witnesses of the surviving map run.
class ForcedElectionTest : public RestartTest {
 protected:
  // With `writes_in_isolation`, the lost nodes first replace the witnesses and acknowledge a write.
  // Returns whether the stale partner takes over.
  bool LoseSoloLeafWithMostVoters(bool writes_in_isolation) {
    StartPair({.aggregator_count = 5, .leaf_count = 2});
    while (cluster_->leaves().size() < 5) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/true));
    topology::MapChange change;
    change.mutable_settings()->set_spare_delay_seconds(3600);
    EXPECT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    cluster_->RunFor(3s);
    DropPartner();
    const std::vector<SimulatedNode*> lost_nodes = {leaf_, &cluster_->GetAggregator(0),
                                                    &cluster_->GetAggregator(1),
                                                    &cluster_->GetAggregator(2)};
    for (const SimulatedNode* lost : lost_nodes) {
      EXPECT_THAT(GetWitnesses(), testing::Not(Contains(lost)));
      for (SimulatedNode& node : cluster_->nodes()) {
        if (std::ranges::count(lost_nodes, &node) != 0) continue;
        cluster_->fabric().SetBlocked(lost->name(), node.name(), true);
        cluster_->fabric().SetBlocked(node.name(), lost->name(), true);
      }
    }
    if (writes_in_isolation) {
      cluster_->RunFor(3s);
      WriteEveryPartition();
    }
    for (SimulatedNode* lost : lost_nodes) lost->LosePower();
    cluster_->StartNode(*partner_);
    cluster_->RunFor(3s);
    EXPECT_EQ(cluster_->BecomeMaster(cluster_->GetAggregator(3), /*force=*/true), OkStatus());
    cluster_->RunFor(15s);
    return CountEvents("recovered_from_witnesses") != 0;
  }
};

// An expected failure: journal/bugs/open/no-takeover-after-forced-election.md.
TEST_F(ForcedElectionTest, StalePartnerTakesOver) {
  const bool has_taken_over = LoseSoloLeafWithMostVoters(/*writes_in_isolation=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_taken_over), "has_taken_over");
}

TEST_F(ForcedElectionTest, StalePartnerDoesNotServeWithoutTheWritesOfLostWitnesses) {
  EXPECT_FALSE(LoseSoloLeafWithMostVoters(/*writes_in_isolation=*/true));
}

// An expected failure: journal/bugs/open/no-takeover-after-forced-election.md.
TEST_F(RestartTest, StalePartnerTakesOverInAClusterOfThreeNodes) {
  StartPair({.aggregator_count = 1, .leaf_count = 2});
  DropPartner();
  leaf_->LosePower();
  cluster_->StartNode(*partner_);
  const bool is_serving = WaitForRead();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_serving), "is_serving");
  cluster_->StartNode(*leaf_);
  ExpectServiceWithin(10s);
}

// An expected failure: journal/bugs/open/single-leaf-needs-evidence.md.
TEST_F(RestartTest, OneReturnedLeafServesInAClusterOfThreeNodes) {
  StartPair({.aggregator_count = 1, .leaf_count = 2});
  partner_->Kill();
  cluster_->RunFor(1s);
  leaf_->Kill();
  cluster_->StartNode(*leaf_);
  const bool is_serving = WaitForRead();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_serving), "is_serving");
  cluster_->StartNode(*partner_);
  ExpectServiceWithin(10s);
}

// An expected failure: journal/bugs/open/takeover-needs-all-witnesses.md.
TEST_F(RestartTest, FencedSoloLeafServesAfterTheLossOfTheMaster) {
  StartPair();
  SetElectionManual(true);
  DropPartner();
  leaf_->SetPaused(true);
  cluster_->StartNode(*partner_);
  ASSERT_TRUE(
      cluster_->WaitUntil([&] { return GetState().partitions(0).candidate_node_id() != 0; }));
  cluster_->RunFor(50ms);
  cluster_->GetMaster().Kill();
  leaf_->SetPaused(false);
  cluster_->RunFor(2s);
  const bool is_serving = WaitForRead(/*aggregator_index=*/1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_serving), "is_serving");
  cluster_->StartNode(cluster_->GetAggregator(0));
  // The former master stands for election at its start.
  cluster_->RunFor(100ms);
  ASSERT_EQ(cluster_->BecomeMaster(cluster_->GetAggregator(1)), OkStatus());
  ExpectServiceWithin(10s);
}

TEST_F(RestartTest, RemovedAggregatorReadsNothingFromADemotedPrimary) {
  StartPair({.aggregator_count = 3, .leaf_count = 4});
  SimulatedNode& removed = cluster_->GetAggregator(2);
  removed.SetMapWithheld(true);
  removed.SetPaused(true);
  cluster_->RunFor(5s);
  // A leaf whose map has the removal would refuse the reads regardless of its lease.
  leaf_->SetMapWithheld(true);
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::REMOVE, removed), OkStatus());
  removed.SetPaused(false);
  cluster_->RunFor(2s);
  const Step read{Step::Kind::kGet, 0, "counter"};
  ASSERT_EQ(RunStep(read, 2).value_or("error"), "1");

  // The leaf keeps its lease up to the promotion.
  const AvailabilityProbe first(cluster_.get(), cluster_->GetAggregator(0));
  const AvailabilityProbe second(cluster_.get(), cluster_->GetAggregator(1));
  for (const char* name : {"aggregator-0", "aggregator-1"}) {
    cluster_->fabric().SetBlocked(leaf_->name(), name, true);
  }
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDown(*leaf_); }));
  ASSERT_TRUE(cluster_->WaitUntil([&] {
    return RunStep({Step::Kind::kAdd, 0, "counter", "1"}).ok();
  }));
  EXPECT_EQ(RunStep(read, 2).value_or("error"), "error");
}

TEST_F(FullWitnessRestartTest, RemovedLeafKeepsItsStaleCopiesWhileThereIsOnlyOneOther) {
  StartPair();
  ASSERT_TRUE(RunStep({Step::Kind::kPut, 0, "key", "old value"}).ok());
  DropPartner();
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::REMOVE, *partner_), OkStatus());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("node_removed") == 1; }));
  cluster_->StartNode(*partner_);
  cluster_->RunFor(5s);

  // After a FORCE, a leaf saves the removed copies that it still has.
  const Image image = leaf_->disk().CaptureImage();
  WriteEveryPartition();
  RestartWithDisk(*leaf_, image);
  ExpectRefusal(Partition::OLD_DISK);
  ASSERT_EQ(ForceChange(NodeChange::ATTACH, *leaf_), OkStatus());
  cluster_->RunFor(2s);
  EXPECT_THAT(ReadArchives(*partner_), Contains(HasSubstr("old value")));
}

using WitnessTest = RestartTest;

TEST_F(WitnessTest, OnlyCopyCommitsWithoutAnyOneAggregatorAndWithoutAMaster) {
  for (const int aggregator_count : {2, 3}) {
    StartPair({.aggregator_count = aggregator_count, .leaf_count = 2});
    SetElectionManual(true);
    DropPartner();
    ASSERT_THAT(GetWitnesses(), Contains(&cluster_->GetMaster()));
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
    cluster_->GetMaster().LosePower();
    cluster_->RunFor(10s);
    EXPECT_LE(probe.GetLongestOutage(), 100ms);
  }
}

TEST_F(WitnessTest, LossOfAnotherPairDoesNotDelayAnOnlyCopy) {
  StartPair({.leaf_count = 8});
  DropPartner();
  SimulatedNode& witness = *GetWitnesses().front();
  for (SimulatedNode* node : {&witness, cluster_->FindPartner(witness)}) node->LosePower();
  for (const Duration end_time = cluster_->now() + 3s; cluster_->now() < end_time;) {
    const Duration start_time = cluster_->now();
    ASSERT_TRUE(RunStep({Step::Kind::kAdd, 0, "other", "1"}).ok());
    ASSERT_LE(cluster_->now() - start_time, 30ms);
  }
}

TEST_F(WitnessTest, AllWitnessesAreReplacedIfTheirDisksStall) {
  StartPair({.aggregator_count = 8, .leaf_count = 2});
  DropPartner();
  const Image image = leaf_->disk().CaptureImage();
  WriteEveryPartition();
  {
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(0));
    for (SimulatedNode* witness : GetWitnesses()) witness->disk().SetStalled(true);
    cluster_->RunFor(30s);
    EXPECT_LE(probe.GetLongestOutage(), 600ms);
  }
  RestartWithDisk(*leaf_, image);
  ExpectRefusal(Partition::OLD_DISK);
  for (SimulatedNode& node : cluster_->nodes()) node.disk().SetStalled(false);
  ExpectServiceWithin(4s);
}

TEST_F(WitnessTest, StalePartnerTakesOverFromALeafThatLostItsDisk) {
  for (const int aggregator_count : {2, 3, 5}) {
    SCOPED_TRACE(aggregator_count);
    StartPair({.aggregator_count = aggregator_count, .leaf_count = 2, .shard_count = 2});
    DropPartner();
    leaf_->LosePower();
    leaf_->disk().RestoreImage({});
    cluster_->StartNode(*partner_);
    ExpectServiceWithin(3s);
    EXPECT_GT(CountEvents("recovered_from_witnesses"), 0);
    WriteEveryPartition();
    cluster_->StartNode(*leaf_);
    ExpectHealthy();
    ExpectServiceWithin(1s);
  }
}

TEST_F(WitnessTest, PrimaryWithALateMapServesAfterACancelledTakeover) {
  StartPair();
  DropPartner();
  // The leaf's last map lists the partner as up and stale.
  cluster_->fabric().SetBlocked(leaf_->name(), partner_->name(), true);
  cluster_->StartNode(*partner_);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !IsDown(*partner_); }));
  cluster_->RunFor(20ms);
  leaf_->SetMapWithheld(true);
  leaf_->SetPaused(true);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("takeover_started") > 0; }));
  // The candidate syncs the record of its epoch, but cannot ask for its confirmation.
  cluster_->RunFor(250ms);
  cluster_->fabric().SetIsolated(partner_->name(), true);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("takeover_cancelled") > 0; }));
  cluster_->RunFor(1s);
  leaf_->SetPaused(false);
  cluster_->fabric().Heal();
  cluster_->RunFor(3s);
  leaf_->SetMapWithheld(false);
  ExpectServiceWithin(2s);
  ExpectHealthy();
  EXPECT_EQ(CountEvents("service_refused") + CountEvents("recovered_from_witnesses"), 0);
}

// Both leaves are voters, so the cluster has no master until an operator forces one.
TEST_F(WitnessTest, ForceLosesNothingInAClusterWithOneAggregator) {
  StartPair({.aggregator_count = 1, .leaf_count = 2});
  DropPartner();
  leaf_->LosePower();
  cluster_->RunFor(3s);
  cluster_->StartNode(*partner_);
  cluster_->RunFor(3s);
  ASSERT_EQ(cluster_->BecomeMaster(cluster_->GetAggregator(0), /*force=*/true), OkStatus());
  cluster_->RunFor(5s);
  ASSERT_EQ(ForceChange(NodeChange::REMOVE, *leaf_), OkStatus());
  ExpectServiceWithin(3s);
}

TEST_F(WitnessTest, PartnerThatASpareHasReplacedTakesOver) {
  StartPair({.aggregator_count = 5, .leaf_count = 2, .spare_count = 1});
  DropPartner();
  while (FindCopy(GetState().partitions(0), cluster_->GetLeaf(2).id()) == nullptr)
    cluster_->RunFor(100us);
  leaf_->LosePower();
  cluster_->StartNode(*partner_);
  ExpectServiceWithin(3s);
}

TEST_F(WitnessTest, StalePartnerTakesOverAfterEverythingLostPower) {
  StartPair();
  DropPartner();
  CutAllPower();
  StartAllExcept(leaf_);
  ExpectServiceWithin(5s);
}

TEST_F(WitnessTest, OnlyCopyWithAStaleDiskRecoversAfterEverythingLostPower) {
  StartPair();
  DropPartner();
  const Image image = leaf_->disk().CaptureImage();
  WriteEveryPartition();
  CutAllPower();
  leaf_->disk().RestoreImage(image);
  StartAllExcept(partner_);
  ExpectServiceWithin(3s);
}

TEST_F(WitnessTest, OnlyCopyCommitsAfterItsWitnessesRestartWithoutAMaster) {
  for (const int aggregator_count : {1, 2, 3}) {
    SCOPED_TRACE(aggregator_count);
    StartPair({.aggregator_count = aggregator_count, .leaf_count = 2});
    SetElectionManual(true);
    DropPartner();
    for (SimulatedNode* node : cluster_->aggregators()) node->Kill();
    StartAllExcept(partner_);
    cluster_->RunFor(2s);
    WriteEveryPartition();
  }
}

TEST_F(WitnessTest, RestartedWitnessCountsWithoutAQuorumOfVoters) {
  StartPair({.aggregator_count = 3, .leaf_count = 2});
  SetElectionManual(true);
  DropPartner();
  ASSERT_EQ(&cluster_->GetMaster(), &cluster_->GetAggregator(0));
  for (const int index : {0, 1}) cluster_->GetAggregator(index).Kill();
  cluster_->RunFor(2s);
  cluster_->StartNode(cluster_->GetAggregator(1));
  cluster_->RunFor(2s);
  WriteEveryPartition(2);
  cluster_->StartNode(cluster_->GetAggregator(0));
  ExpectServiceWithin(2s);
}

TEST_F(WitnessTest, OnlyCopyAnswersReadsWithoutWitnessesAndWithoutAMaster) {
  StartPair({.aggregator_count = 9, .leaf_count = 2});
  SetElectionManual(true);
  DropPartner();
  std::vector<SimulatedNode*> failed_nodes = GetWitnesses();
  failed_nodes.push_back(&cluster_->GetMaster());
  cluster_->RunFor(1s);
  for (SimulatedNode* node : failed_nodes) node->LosePower();
  int index = 0;
  while (!cluster_->GetAggregator(index).is_running()) ++index;
  for (const Duration end_time = cluster_->now() + 12s; cluster_->now() < end_time;
       cluster_->RunFor(20ms)) {
    ASSERT_EQ(RunStep({Step::Kind::kGet, 0, "counter"}, index).value_or("error"), "2");
  }
}

TEST_F(FullWitnessRestartTest, WritesContinueWithAnEvent) {
  StartPair();
  EXPECT_EQ(CountEvents("witness_log_gap"), 0);
  DropPartner();
  EXPECT_GT(CountEvents("witness_log_gap"), 0);
}

}  // namespace
}  // namespace twinleaf::simulation
