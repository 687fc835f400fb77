#include "access/sorted_run.h"
#include "base/errors.h"
#include "tests/unit/row_store/row_store_fixture.h"

namespace twinleaf::storage {
namespace {

using access::LoadStage;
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

class IngestionTest : public LsmRowStoreTest {
 protected:
  // Applies `log[lsn - 1]` as replication does, and returns whether it had to wait.
  bool ApplyRecord(Lsn lsn) {
    const auto is_ingested = std::make_shared<bool>();
    store->SetIngestionListener([is_ingested] { *is_ingested = true; });
    Status status = store->Apply(kPartition, {1, lsn}, log[lsn - 1]);
    const bool is_pending = HasErrorCode(status, errors::kIngestionPending);
    if (is_pending) {
      loop.RunUntil([&] { return *is_ingested; });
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
    std::optional<Status> result;
    store->AdvanceLoad(kPartition, kLoadId, stage, [&](const Status& status) { result = status; });
    loop.RunUntil([&] { return result.has_value(); });
    return result.value();
  }

  Rows ReadRows() { return storage::ReadRows(*store, kPartition); }

  std::vector<std::string> log;
};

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

  // A loader that replaces a copy flushes the deletion of the runs without a checkpoint.
  Apply(kPartition + 1, "");
  ASSERT_EQ(store->CreateLoader(kPartition + 1).value()->Finish({}, {1, 1}), OkStatus());
  Recover();
  EXPECT_EQ(ReadRows(), (Rows{{"idx0a", "new"}}));
}

}  // namespace
}  // namespace twinleaf::storage
