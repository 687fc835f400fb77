#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <random>

#include "access/sorted_run.h"
#include "base/errors.h"
#include "io/linux/linux_runtime.h"
#include "storage/write_batch.h"
#include "tests/unit/row_store/row_store_helpers.h"

namespace twinleaf::storage {
namespace {

using access::LoadStage;

constexpr PartitionId kLoadedPartition = 3;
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

class IngestionTest : public testing::TestWithParam<StorageEngine> {
 protected:
  void SetUp() override {
    environment.loop = &loop;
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
    store = CreateStoreFactory(GetParam(), &runtime.disk(), 8 << 20, shard_count)
                ->OpenStore(directory, environment)
                .value();
  }

  // Applies `log[lsn - 1]` as replication does, and returns whether it had to wait.
  bool ApplyRecord(Lsn lsn) {
    const auto is_ingested = std::make_shared<bool>();
    store->SetIngestionListener([is_ingested] { *is_ingested = true; });
    Status status = store->Apply(kLoadedPartition, {1, lsn}, log[lsn - 1]);
    const bool is_pending = HasErrorCode(status, errors::kIngestionPending);
    if (is_pending) {
      EXPECT_TRUE(loop.RunUntil([&] { return *is_ingested; }));
      status = store->Apply(kLoadedPartition, {1, lsn}, log[lsn - 1]);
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
    for (Lsn lsn = store->GetAppliedPositions()[kLoadedPartition].lsn + 1; lsn <= log.size();
         ++lsn) {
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

  Status WaitForResult(const std::optional<Status>& result) {
    loop.RunUntil([&] { return result.has_value(); });
    return result.value_or(MakeError(errors::kInternal, "the callback has not run"));
  }

  Status Advance(LoadStage stage, bool writes_marker = true) {
    if (writes_marker) Append(MakeBatch(Mutation::Kind::kPut, MakeMarkerKey(kLoadId, stage)));
    std::optional<Status> result;
    store->AdvanceLoad(kLoadedPartition, kLoadId, stage, [&](const StatusOr<uint64_t>& count) {
      entry_count = count.value_or(0);
      result = count.status();
    });
    return WaitForResult(result);
  }

  void Checkpoint() {
    std::optional<Status> result;
    store->Checkpoint([&](const Status& status) { result = status; });
    ASSERT_EQ(WaitForResult(result), OkStatus());
  }

  Rows ReadRows() {
    Rows rows;
    const auto cursor =
        store->Scan(kLoadedPartition, {}, ScanDirection::kForward, ReadMode::kBlocking);
    while (cursor->Next()) rows.emplace(cursor->key(), cursor->value());
    EXPECT_EQ(cursor->status(), OkStatus());
    return rows;
  }

  ManualLoop loop;
  io::LinuxRuntime runtime;
  io::Environment environment = runtime.CreateLoop("test", io::Runtime::Priority::kNormal);
  const std::string directory = "ingestion_test_" + std::to_string(getpid());
  std::unique_ptr<RowStore> store;
  std::vector<std::string> log;
  uint64_t entry_count = 0;  // Reported by the latest Advance().
};

INSTANTIATE_TEST_SUITE_P(Engines, IngestionTest, testing::ValuesIn(kStorageEngines));

TEST_P(IngestionTest, ReportsOnlyTheEntriesThatItHasMerged) {
  AppendRun({{"idx1a", "1"}, {"idx2a", "1"}});
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  AppendRun({{"idx1b", "2"}});
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  EXPECT_EQ(entry_count, 2);
}

TEST_P(IngestionTest, OnlyACommittedLoadUsesTheDiskReserve) {
  Reopen(/*shard_count=*/1 << 30);  // Their reserve exceeds any disk.
  std::string value(2 << 20, '\0');
  std::ranges::generate(
      value, [random = std::mt19937()]() mutable { return static_cast<char>(random()); });
  AppendRun({{"idx1a", value}, {"idx1b", value}});
  EXPECT_TRUE(HasErrorCode(Advance(LoadStage::kBuild), errors::kIo));
  Append(MakeRangeBatch(Mutation::Kind::kIngest));
  EXPECT_TRUE(ReadRows() == Rows({{"idx1a", value}, {"idx1b", value}}));
}

TEST_P(IngestionTest, ManySmallIndexesShareFiles) {
  Rows expected;
  for (int index = 1000; index < 1200; ++index) expected[std::to_string(index) + "key"] = "1";
  AppendRun({expected.begin(), expected.end()});
  const std::string path = GetParam() == StorageEngine::kLsm ? directory : directory + "/load";
  const size_t original_file_count = environment.disk->ListDirectory(path)->size();
  ASSERT_EQ(Advance(LoadStage::kBuild), OkStatus());
  EXPECT_LT(environment.disk->ListDirectory(path)->size() - original_file_count, 10);
  Append(MakeRangeBatch(Mutation::Kind::kIngest));
  EXPECT_EQ(ReadRows(), expected);
}

TEST_P(IngestionTest, MergesRunsWithLongCommonPrefixes) {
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

TEST_P(IngestionTest, ReportsADuplicateInOneRunOrInTwo) {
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

TEST_P(IngestionTest, ReplacesCachedAbsence) {
  AppendRun({{"idx0a", "1"}});
  std::string value;
  EXPECT_FALSE(*store->Get(kLoadedPartition, "idx0a", ReadMode::kBlocking, &value));
  EXPECT_FALSE(ReadRows().contains("idx0a"));
  EXPECT_TRUE(Append(MakeRangeBatch(Mutation::Kind::kIngest)));
  EXPECT_TRUE(*store->Get(kLoadedPartition, "idx0a", ReadMode::kBlocking, &value));
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "1"}}));
}

TEST_P(IngestionTest, RestartsBetweenTheIngestionAndItsRecord) {
  AppendRun({{"idx0a", "1"}});
  ASSERT_EQ(Advance(LoadStage::kIngest), OkStatus());
  Recover();
  EXPECT_TRUE(Append(MakeRangeBatch(Mutation::Kind::kIngest)));
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "1"}}));
}

TEST_P(IngestionTest, ReplayNeverDeletesAnIngestedRow) {
  AppendRun({{"idx0a", "new"}, {"idx0b", "new"}});
  Checkpoint();
  Append(MakeBatch(Mutation::Kind::kPut, "idx0a", "old"));
  Append(MakeBatch(Mutation::Kind::kDelete, "idx0a"));
  ASSERT_EQ(Advance(LoadStage::kIngest), OkStatus());
  Append(MakeRangeBatch(Mutation::Kind::kIngest));
  Append(MakeBatch(Mutation::Kind::kDelete, "idx0b"));
  Recover();
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "new"}}));

  // Replacing a copy flushes the deletion of the runs without a checkpoint.
  ASSERT_EQ(store->Apply(kLoadedPartition + 1, {1, 1}, ""), OkStatus());
  auto loader = store->CreateLoader(kLoadedPartition + 1);
  ASSERT_EQ(loader->Finish({}, {1, 1}), OkStatus());
  ASSERT_EQ(store->DropPartition(kLoadedPartition + 1), OkStatus());
  ASSERT_EQ(loader->Publish(), OkStatus());
  loader.reset();
  Recover();
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "new"}}));
}

}  // namespace
}  // namespace twinleaf::storage
