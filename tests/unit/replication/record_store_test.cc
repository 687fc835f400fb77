#include "replication/witness/record_store.h"

#include <gtest/gtest.h>

#include <optional>

#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::replication {
namespace {

using namespace std::chrono_literals;
using simulated_io::SimulatedDisk;

TEST(RecordRangeSetTest, ChainFollowsTheHistoryOfItsEnd) {
  RecordRangeSet records;
  records.Add(
      {.previous_epoch = 2, .epoch = 2, .first_lsn = 15, .last_lsn = 30, .committed_lsn = 18});
  records.Add(
      {.previous_epoch = 2, .epoch = 4, .first_lsn = 21, .last_lsn = 25, .committed_lsn = 18});
  EXPECT_EQ(records.GetChain({4, 25}).first_lsn, 15);
  records.Add(
      {.previous_epoch = 1, .epoch = 2, .first_lsn = 11, .last_lsn = 14, .committed_lsn = 10});
  const RecordChain chain = records.GetChain({4, 25});
  EXPECT_EQ(chain.epoch_ends, (std::vector<LogPosition>{{1, 10}, {2, 20}, {4, 25}}));
  EXPECT_EQ(chain.first_lsn, 11);
  EXPECT_EQ(chain.committed_lsn, 18);
  EXPECT_EQ(chain.GetPosition(21), (LogPosition{4, 21}));
}

class RecordStoreTest : public testing::Test {
 protected:
  static constexpr WitnessLogId kLogId{.partition = 7, .log_epoch = 2};

  ~RecordStoreTest() override { process_->Kill(); }

  void RestartAfterPowerLoss() {
    if (process_) process_->LosePower();
    store_.reset();
    process_.emplace(&simulator_.GetHost("witness"));
    store_.emplace(process_->CreateLoop("witness", io::Runtime::Priority::kNormal), "/witness",
                   WitnessOptions{.log_limit = log_limit_, .max_segment_size = 64 << 10},
                   [this](WitnessLogId) { ++loss_count_; });
    ASSERT_EQ(store_->Open(), OkStatus());
    store_->HandleTick([](WitnessLogId) { return false; });
  }

  static std::string MakeBatches(Lsn lsn) {
    return std::string(1 + lsn * 977 % 9000, static_cast<char>(lsn));
  }

  void StartWrite(Lsn lsn) {
    store_->AppendRecords(kLogId, {2, 2, lsn, lsn, lsn - 1}, MakeBatches(lsn));
    write_status_.reset();
    store_->WriteChanges([this](const Status& status) { write_status_ = status; });
  }

  Status WriteRecord(Lsn lsn) {
    StartWrite(lsn);
    simulator_.RunUntil([&] { return write_status_.has_value(); }, 1s);
    return write_status_.value_or(absl::DeadlineExceededError("the write did not end"));
  }

  bool HasRecord(Lsn lsn) {
    std::optional<bool> is_found;
    store_->ReadRun(kLogId, {2, lsn}, [&](const StatusOr<RecordRun>& run) {
      is_found = run.ok() && run->batches.find(MakeBatches(lsn)) != std::string::npos;
    });
    simulator_.RunUntil([&] { return is_found.has_value(); }, 1s);
    return is_found.value_or(false) && store_->GetRanges(kLogId).Find({2, lsn}) != nullptr;
  }

  // Fills record files mostly with another log, so that they are compacted once that is obsolete.
  void WriteMixedFiles(Lsn record_count) {
    for (Lsn lsn = 1; lsn <= record_count; ++lsn) {
      store_->AppendRecords({.partition = 1, .log_epoch = 1}, {1, 1, lsn, lsn, 0},
                            std::string(40'000, 'x'));
      ASSERT_EQ(WriteRecord(lsn), OkStatus());
    }
    simulator_.RunFor(1s);
  }

  SimulatedDisk& GetDisk() { return simulator_.GetHost("witness").disk(); }

  void DamageRecordFiles() {
    for (const std::string& path : GetDisk().ListFiles()) {
      if (!path.ends_with(".records")) continue;
      const auto file = GetDisk().OpenFile(path, io::Disk::OpenMode::kExisting).value();
      GetDisk().CorruptByte(path, file->GetSize().value() - 1);
    }
  }

  int loss_count_ = 0;
  uint64_t log_limit_ = kDefaultWitnessLogLimit;
  simulated_io::Simulator simulator_{1};
  std::optional<simulated_io::Process> process_;
  std::optional<RecordStore> store_;
  std::optional<Status> write_status_;
};

TEST_F(RecordStoreTest, PowerLossKeepsEveryCompletedWrite) {
  Lsn durable_lsn = 0;
  for (int boot = 0; boot < 40; ++boot) {
    RestartAfterPowerLoss();
    for (uint64_t count = simulator_.random()() % 30; count > 0; --count) {
      ASSERT_EQ(WriteRecord(++durable_lsn), OkStatus());
    }
    StartWrite(durable_lsn + 1);
    simulator_.RunFor(simulator_.DrawDuration({}, 1ms));
  }
  RestartAfterPowerLoss();
  for (Lsn lsn = 1; lsn <= durable_lsn; ++lsn) ASSERT_TRUE(HasRecord(lsn)) << lsn;
}

TEST_F(RecordStoreTest, OneNeededLogDoesNotKeepTheRecordsOfObsoleteOnes) {
  constexpr Lsn kRecordsPerOutage = 20;
  log_limit_ = 2 << 20;
  RestartAfterPowerLoss();
  Lsn lsn = 0;
  for (Epoch epoch = 1; epoch <= 8; ++epoch) {
    for (Lsn index = 1; index <= kRecordsPerOutage; ++index) {
      store_->AppendRecords({.partition = 1, .log_epoch = epoch}, {epoch, epoch, index, index, 0},
                            std::string(40'000, 'x'));
      ASSERT_EQ(WriteRecord(++lsn), OkStatus());
    }
    ASSERT_FALSE(store_->IsFull()) << epoch;
    const auto is_obsolete = [](WitnessLogId id) { return id != kLogId; };
    store_->HandleTick(is_obsolete);
    // Some outages end with a power loss during the compaction.
    if (epoch % 2 == 0) {
      simulator_.RunFor(simulator_.DrawDuration({}, 5ms));
      RestartAfterPowerLoss();
      store_->HandleTick(is_obsolete);
    }
    simulator_.RunFor(1s);
    for (Lsn earlier = 1; earlier <= lsn; ++earlier) ASSERT_TRUE(HasRecord(earlier)) << earlier;
  }
}

TEST_F(RecordStoreTest, ReadsThatRaceWithACompactionOrADeletionLoseNothing) {
  constexpr Lsn kRecordCount = 20;
  RestartAfterPowerLoss();
  WriteMixedFiles(kRecordCount);
  int pending_count = 0;
  int error_count = 0;
  const auto read_repeatedly = [&](absl::FunctionRef<bool(WitnessLogId)> is_obsolete) {
    for (int round = 0; round < 200; ++round) {
      for (Lsn lsn = 1; lsn <= kRecordCount; ++lsn) {
        ++pending_count;
        store_->ReadRun(kLogId, {2, lsn}, [&](const StatusOr<RecordRun>& run) {
          --pending_count;
          error_count += run.ok() ? 0 : 1;
        });
      }
      if (round == 0) store_->HandleTick(is_obsolete);
      simulator_.RunFor(100us);
    }
    simulator_.RunFor(1s);
    EXPECT_EQ(pending_count + loss_count_, 0);
  };
  read_repeatedly([](WitnessLogId id) { return id != kLogId; });
  EXPECT_EQ(error_count, 0);
  read_repeatedly([](WitnessLogId) { return true; });
}

TEST_F(RecordStoreTest, OnlyDamageMakesTheStoreForgetARun) {
  RestartAfterPowerLoss();
  WriteMixedFiles(10);
  GetDisk().SetFault(SimulatedDisk::Fault::kOpenFails);
  EXPECT_FALSE(HasRecord(1));
  GetDisk().SetFault(SimulatedDisk::Fault::kNone);
  EXPECT_TRUE(HasRecord(1));
  EXPECT_EQ(loss_count_, 0);
  DamageRecordFiles();
  EXPECT_FALSE(HasRecord(1));
  EXPECT_EQ(store_->GetRanges(kLogId).Find({2, 1}), nullptr);
  EXPECT_EQ(loss_count_, 1);
}

TEST_F(RecordStoreTest, CompactionReportsTheDamagedRunsThatItOmits) {
  RestartAfterPowerLoss();
  WriteMixedFiles(10);
  DamageRecordFiles();
  store_->HandleTick([](WitnessLogId id) { return id != kLogId; });
  simulator_.RunFor(1s);
  EXPECT_EQ(store_->GetRanges(kLogId).Find({2, 1}), nullptr);
  EXPECT_GT(loss_count_, 0);
}

TEST_F(RecordStoreTest, DiskErrorMakesTheStoreFullForAWhile) {
  RestartAfterPowerLoss();
  ASSERT_EQ(WriteRecord(1), OkStatus());
  SimulatedDisk& disk = simulator_.GetHost("witness").disk();
  disk.SetFault(SimulatedDisk::Fault::kSyncFails);
  EXPECT_FALSE(WriteRecord(2).ok());
  EXPECT_TRUE(store_->IsFull());
  EXPECT_EQ(process_->termination_reason(), OkStatus());
  disk.SetFault(SimulatedDisk::Fault::kNone);
  for (int tick = 0; tick < 10; ++tick) store_->HandleTick([](WitnessLogId) { return false; });
  EXPECT_FALSE(store_->IsFull());
  EXPECT_EQ(WriteRecord(3), OkStatus());
  EXPECT_TRUE(HasRecord(1) && !HasRecord(2) && HasRecord(3));
}

}  // namespace
}  // namespace twinleaf::replication
