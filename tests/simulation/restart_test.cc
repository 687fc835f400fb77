#include "base/errors.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/support/key_value_program.h"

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
  void StartPair(const ClusterOptions& options = {.aggregator_count = 5, .leaf_count = 2}) {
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

TEST_F(RestartTest, OnlyCopyWithAnOldDiskRefusesWhateverTheAggregatorsRemember) {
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

TEST_F(RestartTest, OldDiskAndItsDroppedPartnerDoNotServeByTheirOldMap) {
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

TEST_F(RestartTest, ForcedLossSavesTheDivergedCopy) {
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

TEST_F(RestartTest, LeafThatWasRemovedByForceSavesItsCopies) {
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

// The aggregator hears nothing, so the leaves commit the transaction among themselves.
TEST_F(RestartTest, OldDiskDoesNotForgetAVoteThatOnlyAnotherLeafHasCounted) {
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

TEST_F(LostReplyTest, LazySnapshotDoesNotReadAWriteThatARestartHasGivenUp) {
  StartPair();
  const Step read_key{Step::Kind::kGet, 0, "key"};
  const Image image = partner_->disk().CaptureImage();
  CommitWithoutReply();
  bool is_given_up = false;
  std::optional<Status> status;
  cluster_->GetAggregator(0).StartClient(0, [&](access::DataClient& client) {
    const auto session = client.CreateSession();
    session->BeginTransaction(access::Isolation::kRepeatableRead);
    PartitionId other_id = 1;
    while (&cluster_->GetPrimary(other_id) != leaf_) ++other_id;
    EXPECT_TRUE(test_support::RunScript(*session, {{Step::Kind::kGet, other_id, "key"}},
                                        {.has_lazy_snapshot = true})
                    .ok());
    while (!is_given_up) io::SleepFiber(1ms);
    status = test_support::RunScript(*session, {read_key}).status();
  });
  cluster_->RunFor(20ms);
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::DETACH, *leaf_), OkStatus());
  while (&cluster_->GetPrimary(0) == leaf_) cluster_->RunFor(10us);
  partner_->LosePower();
  cluster_->RunFor(20ms);
  cluster_->fabric().SetIsolated(leaf_->name(), true);
  RestartWithDisk(*partner_, image);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return RunStep(read_key).value_or("error").empty(); }, 5s));
  cluster_->fabric().SetIsolated(leaf_->name(), false);
  is_given_up = true;
  ASSERT_TRUE(cluster_->WaitUntil([&] { return status.has_value(); }));
  EXPECT_EQ(GetErrorCode(*status), errors::kRetryable);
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
}

}  // namespace
}  // namespace twinleaf::simulation
