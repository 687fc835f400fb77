#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <map>
#include <random>

#include "access/sorted_run.h"
#include "base/errors.h"
#include "io/linux/linux_runtime.h"
#include "storage/rocksdb/rocksdb_row_store.h"
#include "storage/write_batch.h"

namespace twinleaf::storage {
namespace {

using access::LoadStage;
using Rows = std::map<std::string, std::string>;

constexpr PartitionId kPartition = 3;
constexpr access::LoadId kLoadId = 7;

std::string MakeBatch(Mutation::Kind kind, std::string_view key, std::string_view value = "") {
  std::string batch;
  AppendMutation({kind, key, value}, &batch);
  return batch;
}

std::string MakeRangeBatch(Mutation::Kind kind) {
  const KeyRange range = access::GetLoadRange(kLoadId);
  return MakeBatch(kind, range.begin, range.end);
}

class IngestionTest : public testing::Test {
 protected:
  void SetUp() override {
    runtime.Start();
    Reopen();
  }

  void TearDown() override {
    store.reset();
    runtime.Stop();
    std::filesystem::remove_all(directory);
  }

  // Loses everything since the last flush, as a crash does.
  void Reopen(size_t shard_count = 32) {
    store.reset();
    store = RocksDbStoreFactory(8 << 20, shard_count).OpenStore(directory, environment).value();
  }

  // Applies `log[lsn - 1]` as replication does, and returns whether it had to wait.
  bool ApplyRecord(Lsn lsn) {
    const auto ingestion = std::make_shared<std::promise<void>>();
    store->SetIngestionListener([ingestion] { ingestion->set_value(); });
    Status status = store->Apply(kPartition, {1, lsn}, log[lsn - 1]);
    const bool is_pending = HasErrorCode(status, errors::kIngestionPending);
    if (is_pending) {
      ingestion->get_future().wait();
      status = store->Apply(kPartition, {1, lsn}, log[lsn - 1]);
    }
    EXPECT_EQ(status, OkStatus());
    return is_pending;
  }

  bool Append(std::string batch) {
    log.push_back(std::move(batch));
    return ApplyRecord(log.size());
  }

  void Recover() {
    Reopen();
    for (Lsn lsn = store->GetAppliedPositions()[kPartition].lsn + 1; lsn <= log.size(); ++lsn) {
      ApplyRecord(lsn);
    }
  }

  void AppendRun(const std::vector<std::pair<std::string, std::string>>& entries) {
    access::RunWriter writer;
    for (const auto& [key, value] : entries) writer.AddEntry(key, value);
    std::string batch;
    writer.Finish(kLoadId, log.size(), /*block_size=*/100,
                  [&](std::string_view key, std::string_view value) {
                    AppendMutation({Mutation::Kind::kPut, key, value}, &batch);
                  });
    Append(batch);
  }

  Status Advance(LoadStage stage, bool writes_marker = true) {
    if (writes_marker) Append(MakeBatch(Mutation::Kind::kPut, MakeMarkerKey(kLoadId, stage)));
    std::promise<Status> result;
    store->AdvanceLoad(kPartition, kLoadId, stage, [&](const StatusOr<uint64_t>& count) {
      entry_count = count.value_or(0);
      result.set_value(count.status());
    });
    return result.get_future().get();
  }

  void Checkpoint() {
    std::promise<Status> result;
    store->Checkpoint([&](const Status& status) { result.set_value(status); });
    ASSERT_EQ(result.get_future().get(), OkStatus());
  }

  Rows ReadRows() {
    Rows rows;
    const auto cursor = store->Scan(kPartition, {}, ScanDirection::kForward, ReadMode::kBlocking);
    while (cursor->Next()) rows.emplace(cursor->key(), cursor->value());
    EXPECT_EQ(cursor->status(), OkStatus());
    return rows;
  }

  io::LinuxRuntime runtime;
  io::Environment environment = runtime.CreateLoop("test", io::Runtime::Priority::kNormal);
  const std::string directory = "ingestion_test_" + std::to_string(getpid());
  std::unique_ptr<RowStore> store;
  std::vector<std::string> log;
  uint64_t entry_count = 0;  // Reported by the latest Advance().
};

TEST_F(IngestionTest, ReportsOnlyTheEntriesThatItHasMerged) {
  AppendRun({{"idx1a", "1"}, {"idx2a", "1"}});
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  AppendRun({{"idx1b", "2"}});
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  EXPECT_EQ(entry_count, 2);
}

TEST_F(IngestionTest, OnlyACommittedLoadUsesTheDiskReserve) {
  Reopen(/*shard_count=*/1 << 30);  // Their reserve exceeds any disk.
  std::string value(2 << 20, '\0');
  std::ranges::generate(
      value, [random = std::mt19937()]() mutable { return static_cast<char>(random()); });
  AppendRun({{"idx1a", value}, {"idx1b", value}});
  EXPECT_TRUE(HasErrorCode(Advance(LoadStage::kBuild), errors::kIo));
  Append(MakeRangeBatch(Mutation::Kind::kIngest));
  EXPECT_TRUE(ReadRows() == Rows({{"idx1a", value}, {"idx1b", value}}));
}

TEST_F(IngestionTest, ManySmallIndexesShareFiles) {
  Rows expected;
  for (int index = 1000; index < 1200; ++index) expected[std::to_string(index) + "key"] = "1";
  AppendRun({expected.begin(), expected.end()});
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  EXPECT_LT(environment.disk->ListDirectory(directory + "/load")->size(), 10);
  Append(MakeRangeBatch(Mutation::Kind::kIngest));
  EXPECT_EQ(ReadRows(), expected);
}

TEST_F(IngestionTest, MergesRunsWithLongCommonPrefixes) {
  std::mt19937_64 random(1);
  Rows expected;
  for (int run = 0; run < 40; ++run) {
    std::vector<std::pair<std::string, std::string>> entries(random() % 200);
    for (auto& [key, value] : entries) {
      key = fmt::format("idx{}{}{:020}", random() % 3, std::string(random() % 30, 'p'), random());
      value.assign(random() % 150, static_cast<char>(random()));
      expected.emplace(key, value);
    }
    AppendRun(entries);
  }
  EXPECT_TRUE(HasErrorCode(Advance(LoadStage::kBuild, false), errors::kRetryable));
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  EXPECT_FALSE(ReadRows().contains(expected.begin()->first));
  ASSERT_EQ(Advance(LoadStage::kIngest), OkStatus());
  EXPECT_FALSE(Append(MakeRangeBatch(Mutation::Kind::kIngest)));
  EXPECT_EQ(ReadRows(), expected);
}

TEST_F(IngestionTest, ReportsADuplicateInOneRunOrInTwo) {
  const std::string long_value(200, 'v');
  for (const bool is_same_run : {false, true}) {
    AppendRun({{"idx0a", ""}, {"idx0k", long_value}, {is_same_run ? "idx0k" : "idx0m", ""}});
    AppendRun({{"idx0b", ""}, {is_same_run ? "idx0c" : "idx0k", ""}});
    const auto duplicate = access::DuplicateEntry::FromStatus(Advance(LoadStage::kBuild));
    EXPECT_EQ(duplicate.value_or(access::DuplicateEntry()).key, "idx0k");
    Append(MakeRangeBatch(Mutation::Kind::kDeleteRange));
    EXPECT_EQ(ReadRows(), Rows());
  }
}

TEST_F(IngestionTest, ReplacesCachedAbsence) {
  AppendRun({{"idx0a", "1"}});
  std::string value;
  EXPECT_FALSE(*store->Get(kPartition, "idx0a", ReadMode::kBlocking, &value));
  EXPECT_FALSE(ReadRows().contains("idx0a"));
  EXPECT_TRUE(Append(MakeRangeBatch(Mutation::Kind::kIngest)));
  EXPECT_TRUE(*store->Get(kPartition, "idx0a", ReadMode::kBlocking, &value));
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "1"}}));
}

TEST_F(IngestionTest, RestartsBetweenTheIngestionAndItsRecord) {
  AppendRun({{"idx0a", "1"}});
  ASSERT_EQ(Advance(LoadStage::kIngest), OkStatus());
  Recover();
  EXPECT_TRUE(Append(MakeRangeBatch(Mutation::Kind::kIngest)));
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "1"}}));
}

TEST_F(IngestionTest, ReplayNeverDeletesAnIngestedRow) {
  AppendRun({{"idx0a", "new"}, {"idx0b", "new"}});
  Checkpoint();
  Append(MakeBatch(Mutation::Kind::kPut, "idx0a", "old"));
  Append(MakeBatch(Mutation::Kind::kDelete, "idx0a"));
  ASSERT_EQ(Advance(LoadStage::kIngest), OkStatus());
  Append(MakeRangeBatch(Mutation::Kind::kIngest));
  Append(MakeBatch(Mutation::Kind::kDelete, "idx0b"));
  Recover();
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "new"}}));

  // A loader flushes the deletion of the runs without a checkpoint.
  auto loader = store->CreateLoader(kPartition + 1);
  ASSERT_EQ(loader->Finish({}, {1, 1}), OkStatus());
  ASSERT_EQ(loader->Publish(), OkStatus());
  loader.reset();
  Recover();
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "new"}}));
}

}  // namespace
}  // namespace twinleaf::storage
