// Random writes, schema changes and faults before a FORCE, against a model of what it may lose.

#include <fmt/core.h>

#include <array>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>

#include "io/fiber.h"
#include "tests/simulation/aggregator/forced_recovery_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

constexpr int kSeedCount = 40;
constexpr int kInitialRowCount = 40;
// The range of the values of `a` and `b`, so that keys are reused. Those of `c` never repeat.
constexpr int kValueCount = 150;
constexpr std::array<std::string_view, 3> kColumns = {"a", "b", "c"};
constexpr std::array<std::string_view, 4> kDefinitions = {
    "TABLE t (tag INT, a INT PRIMARY KEY, b INT, c INT, SHARD KEY (b))",
    "TABLE t (tag INT, a INT PRIMARY KEY, b INT, c INT, KEY (b), KEY (c) GLOBAL)",
    "TABLE t (tag INT, a INT, b INT, c INT)",
    "REFERENCE TABLE t (tag INT, a INT PRIMARY KEY, b INT, c INT)"};
// The first three are for the table with a SHARD KEY clause.
constexpr std::array<std::string_view, 6> kKeys = {"a", "c", "c, a", "b", "a, b", "b, c"};

// What is known of the row with one `tag`, which no statement changes.
struct ModelRow {
  bool must_exist = true;
  bool may_exist = true;
  std::array<std::set<int>, kColumns.size()> possible_values;
};

class ForcedRecoveryModelTest : public ForcedRecoveryTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override { StartWithTable(/*witness_log_limit=*/0); }

  void StartWithTable(uint64_t witness_log_limit) {
    leaf_count_ = std::array{2, 4, 4, 6}[Draw(4)];
    StartWithLeaves(leaf_count_, GetParam(), witness_log_limit);
    Execute(fmt::format("CREATE {}", kDefinitions[definition_index_]));
    Execute(fmt::format("INSERT INTO t SELECT n, n, n, n FROM numbers WHERE n <= {}",
                        kInitialRowCount));
  }

  int Draw(size_t count) { return static_cast<int>(random_() % count); }

  // Also records the statement's possible effects in the model.
  std::string MakeWrite() {
    const int kind = Draw(10);
    if (kind == 0) {
      const int value = ++last_unique_value_;
      model_[++last_tag_] = {false, true, {{{value}, {value}, {value}}}};
      return fmt::format("INSERT INTO t (tag, a, b, c) VALUES ({0}, {1}, {1}, {1})", last_tag_,
                         value);
    }
    const int tag = 1 + Draw(last_tag_);
    if (kind == 1) {
      model_[tag].must_exist = false;
      return fmt::format("DELETE FROM t WHERE tag = {}", tag);
    }
    const int column = Draw(kColumns.size());
    const int value = column == 2 || Draw(2) == 0 ? ++last_unique_value_ : Draw(kValueCount);
    model_[tag].possible_values[column].insert(value);
    return fmt::format("UPDATE t SET {} = {} WHERE tag = {}", kColumns[column], value, tag);
  }

  std::string MakeSchemaChange() {
    const int kind = Draw(6);
    if (kind == 0) {
      generated_column_ = fmt::format("extra{}", ++last_unique_value_);
      return fmt::format("ADD {} CHAR(36) DEFAULT (UUID())", generated_column_);
    }
    if (kind < 3) {
      const std::string_view column = kColumns[Draw(kColumns.size())];
      return fmt::format("MODIFY {} {}", column, Draw(2) == 0 ? "DECIMAL(9)" : "INT UNSIGNED");
    }
    const std::string_view key = !generated_column_.empty() && Draw(2) == 0
                                     ? generated_column_
                                     : kKeys[Draw(definition_index_ == 0 ? 3 : kKeys.size())];
    const bool has_key = Query("SHOW CREATE TABLE t").find("PRIMARY") != std::string::npos;
    return fmt::format("{}ADD PRIMARY KEY ({})", has_key ? "DROP PRIMARY KEY, " : "", key);
  }

  // With `restarts_other_leaf`, the partitions that hold move records change meanwhile.
  void RunWorkload(int schema_change_count, bool restarts_other_leaf) {
    const auto is_expected =
        testing::AnyOf(testing::StartsWith("OK"), IsError(1062), IsError(1213));
    bool is_stopped = false;
    io::FiberGroup writers(cluster_->client_environment().loop);
    for (int index = 0; index < 2; ++index) {
      writers.Start([&, index] {
        const std::unique_ptr<TestClient> client = Connect(index);
        for (int count = 0; !is_stopped; ++count) {
          const std::string statement = MakeWrite();
          EXPECT_THAT(client->Query(statement), is_expected) << statement;
          io::SleepFiber(Draw(count + 1) * 1ms);
        }
      });
    }
    cluster_->RunFor(100ms);
    SimulatedNode* other = restarts_other_leaf ? &FindLeafOfOtherPair() : nullptr;
    if (other != nullptr) other->Kill();
    for (int i = 0; i < schema_change_count; ++i) {
      const std::string statement = "ALTER TABLE t " + MakeSchemaChange();
      EXPECT_THAT(Query(statement), is_expected) << statement;
    }
    if (other != nullptr) {
      cluster_->RunFor(500ms);
      cluster_->StartNode(*other);
      cluster_->RunFor(500ms);
    }
    cluster_->RunFor(100ms);
    is_stopped = true;
    ASSERT_TRUE(cluster_->WaitUntil([&] { return writers.size() == 0; }));
  }

  // Returns the tag and the values of kColumns for each row of `query`.
  std::multimap<int, std::array<int, kColumns.size()>> ReadRows(const std::string& query) {
    const std::string answer = Query(query);
    EXPECT_TRUE(client_->rows().has_value()) << answer;
    std::multimap<int, std::array<int, kColumns.size()>> rows;
    for (const auto& row : client_->rows().value_or(std::vector<TestClient::TextRow>())) {
      const auto parse = [&](size_t index) { return std::stoi(row[index].value_or("-1")); };
      rows.insert({parse(0), {parse(1), parse(2), parse(3)}});
    }
    return rows;
  }

  // FORCE must keep all that both copies have.
  void ResetModel() {
    for (int tag = 1; tag <= last_tag_; ++tag) model_[tag] = {false, false};
    for (const auto& [tag, values] : ReadRows("SELECT tag, a, b, c FROM t")) {
      model_[tag] = {true, true, {{{values[0]}, {values[1]}, {values[2]}}}};
    }
  }

  void ExpectRowsOfModel() {
    const auto table_rows = ReadRows("SELECT tag, a, b, c FROM t");
    const auto rows = ReadRows(SelectWithConflictingRows("tag, a, b, c"));
    // One pair has no move records. With a SHARD KEY, a deleted row can return with a reused key.
    const bool may_displace_rows = leaf_count_ == 2 || definition_index_ == 0;
    for (const auto& [tag, expected] : model_) {
      EXPECT_LE(rows.count(tag), expected.may_exist ? 1 : 0) << "tag " << tag;
      if (expected.must_exist) {
        EXPECT_TRUE((may_displace_rows ? rows : table_rows).contains(tag)) << "tag " << tag;
      }
    }
    for (const auto& [tag, values] : rows) {
      for (size_t i = 0; i < values.size(); ++i) {
        EXPECT_THAT(model_[tag].possible_values[i], testing::Contains(values[i])) << "tag " << tag;
      }
    }
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  const int definition_index_ = Draw(kDefinitions.size());
  int leaf_count_ = 0;
  int last_tag_ = kInitialRowCount;
  int last_unique_value_ = kValueCount;
  std::string generated_column_;
  std::map<int, ModelRow> model_;
};

TEST_P(ForcedRecoveryModelTest, EachOlderRowExistsOnce) {
  if (Draw(3) == 0) {
    StopFirstLeaf();
    RunWorkload(Draw(2), /*restarts_other_leaf=*/false);
    cluster_->StartNode(*stale_leaf_);
    ExpectHealthy();
    RunWorkload(/*schema_change_count=*/0, /*restarts_other_leaf=*/false);
  }
  ResetModel();
  StopFirstLeaf();
  const int schema_change_count = Draw(4);
  RunWorkload(schema_change_count, /*restarts_other_leaf=*/leaf_count_ > 2 && Draw(3) == 0);
  cluster_->RunFor(3s);
  LoseSecondLeaf();
  SubmitForce();
  if (Draw(2) == 0) {
    cluster_->RunFor(Draw(60) * 1ms);
    SimulatedNode& master = cluster_->GetMaster();
    master.Kill();
    cluster_->StartNode(master);
  }
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("tables_repaired") == 1; }));
  ExpectConsistentEntries();
  ExpectRowsOfModel();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForcedRecoveryModelTest, testing::Range(1, kSeedCount + 1));

// The same workload with the default settings, under which the witnesses have every write.
class CompleteLogModelTest : public ForcedRecoveryModelTest {
 protected:
  void SetUp() override { StartWithTable(replication::kDefaultWitnessLogLimit); }
};

TEST_P(CompleteLogModelTest, TakeoverAndForceChangeNoRow) {
  StopFirstLeaf();
  const int schema_change_count = Draw(4);
  RunWorkload(schema_change_count, /*restarts_other_leaf=*/leaf_count_ > 2 && Draw(3) == 0);
  const std::string rows = Query("SELECT * FROM t ORDER BY tag");
  ASSERT_TRUE(client_->rows().has_value()) << rows;
  cluster_->RunFor(Draw(2) * 3s);
  lost_leaf_->Kill();
  cluster_->StartNode(*stale_leaf_);
  const bool is_forced = GetParam() % 4 != 0;
  if (is_forced) {
    // The takeover still waits for the lease of the lost leaf.
    cluster_->RunFor(300ms);
    SubmitForce();
  }
  ASSERT_TRUE(cluster_->WaitUntil([&] {
    return CountEvents(is_forced ? "tables_repaired" : "recovered_from_witnesses") != 0;
  }));
  ExpectConsistentEntries();
  EXPECT_EQ(Query("SELECT * FROM t ORDER BY tag"), rows);
  EXPECT_EQ(Query("SHOW TABLES LIKE 't_displaced%'"), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, CompleteLogModelTest, testing::Range(1, kSeedCount / 2 + 1));

// Clients update keys throughout, while any of the pairs lose their later writes.
class MovedRowModelTest : public ForcedRecoveryTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    constexpr std::array<std::string_view, 3> kKeyClauses = {
        "PRIMARY KEY (a)", "PRIMARY KEY (a, b), SHARD KEY (a)", "PRIMARY KEY (b), SHARD KEY (a)"};
    StartWithLeaves(std::array{4, 6}[Draw(2)], GetParam());
    Execute(fmt::format("CREATE TABLE t (tag INT, a INT, b INT, {})", kKeyClauses[Draw(3)]));
    Execute(
        fmt::format("INSERT INTO t SELECT n, n, n FROM numbers WHERE n <= {}", kInitialRowCount));
  }

  int Draw(size_t count) { return static_cast<int>(random_() % count); }

  void MoveRowsDuring(absl::FunctionRef<void()> run) {
    bool is_stopped = false;
    io::FiberGroup writers(cluster_->client_environment().loop);
    for (int index = 0; index < 3; ++index) {
      writers.Start([&, index] {
        for (const auto client = Connect(index); !is_stopped;) {
          client->Query("BEGIN");
          EXPECT_THAT(
              client->Query(fmt::format("UPDATE t SET {} = {} WHERE tag = {}", kColumns[Draw(2)],
                                        Draw(2 * kInitialRowCount), 1 + Draw(kInitialRowCount))),
              testing::AnyOf(testing::StartsWith("OK"), IsError(1062), IsError(1213)));
          io::SleepFiber(Draw(30) * 1ms);
          client->Query("COMMIT");
          io::SleepFiber(Draw(100) * 1ms);
        }
      });
    }
    run();
    is_stopped = true;
    ASSERT_TRUE(cluster_->WaitUntil([&] { return writers.size() == 0; }));
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

TEST_P(MovedRowModelTest, EachRowExistsOnce) {
  struct Pair {
    SimulatedNode* survivor;
    SimulatedNode* partner;
    std::optional<decltype(survivor->disk().CaptureImage())> old_disk;
  };
  std::vector<Pair> pairs;
  for (SimulatedNode* leaf : {stale_leaf_, &FindLeafOfOtherPair()}) {
    if (pairs.empty() || Draw(2) == 0) pairs.push_back({leaf, cluster_->FindPartner(*leaf)});
  }
  MoveRowsDuring([&] {
    cluster_->RunFor(500ms);
    for (Pair& pair : pairs) {
      if (Draw(2) == 0) {
        pair.old_disk = pair.survivor->disk().CaptureImage();
      } else {
        pair.survivor->Kill();
      }
      cluster_->RunFor((100 + Draw(2500)) * 1ms);
    }
    cluster_->RunFor(2s);
  });
  // An old disk must lack a record of each of its partitions.
  Execute("CREATE REFERENCE TABLE barrier SELECT 1 AS n");
  for (const Pair& pair : pairs) {
    pair.partner->Kill();
    if (pair.old_disk) {
      pair.survivor->Kill();
      pair.survivor->disk().RestoreImage(*pair.old_disk);
    }
    cluster_->StartNode(*pair.survivor);
  }
  cluster_->RunFor(15s);
  for (const Pair& pair : pairs) {
    topology::MapChange change;
    change.mutable_node()->set_action(pair.old_disk ? topology::NodeChange::ATTACH
                                                    : topology::NodeChange::REMOVE);
    change.mutable_node()->add_nodes((pair.old_disk ? pair.survivor : pair.partner)->name());
    change.mutable_node()->set_accepts_data_loss(true);
    ASSERT_EQ(cluster_->SubmitChange(cluster_->GetAggregator(4), change), OkStatus());
    cluster_->RunFor(Draw(100) * 1ms);
  }
  if (Draw(2) == 0) {
    SimulatedNode& master = cluster_->GetMaster();
    master.Kill();
    cluster_->StartNode(master);
  }
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("tables_repaired") == 1; }));
  ExpectConsistentEntries();
  EXPECT_EQ(Query(fmt::format("SELECT COUNT(*), COUNT(DISTINCT tag) FROM ({}) AS r",
                              SelectWithConflictingRows("tag"))),
            fmt::format("{0},{0}", kInitialRowCount));
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovedRowModelTest, testing::Range(1, kSeedCount / 2 + 1));

}  // namespace
}  // namespace twinleaf::aggregator
