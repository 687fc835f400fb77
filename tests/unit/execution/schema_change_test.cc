#include "execution/maintenance/schema_change.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "tests/unit/execution/test_database.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

using catalog::SchemaState;

// The parameter says whether the table is a reference table.
class SchemaChangeTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    TableBuilder builder("t");
    if (GetParam()) builder.SetReference();
    table_ = database_.PutTable(
        builder.AddColumn("id").AddColumn("u").AddColumn("v").SetPrimaryKey({"id"}));
    for (int id = 0; id < 40; ++id) {
      ASSERT_EQ(Execute(fmt::format("INSERT INTO t VALUES ({0}, {0}, 0)", id)), "ok 1");
    }
  }

  std::string Execute(std::string_view sql) { return session_.Run(sql); }

  void PutWithIndexState(TableBuilder builder, SchemaState state) {
    builder.table().indexes.back().state = state;
    table_ = database_.PutTable(std::move(builder));
  }

  // Runs `step` between the batches.
  Status Backfill(absl::FunctionRef<void()> step) {
    return database_.RunOnFiber([&]() -> Status {
      TablePosition position;
      for (bool has_more = true; has_more; step()) {
        TL_ASSIGN_OR_RETURN(has_more,
                            BackfillIndexBatch(database_.client(), session_.session(), table_,
                                               table_->indexes.back(), 3, position));
      }
      return OkStatus();
    });
  }

  TestDatabase database_{4};
  TestSession session_{&database_};
  catalog::TablePointer table_;
};

TEST_P(SchemaChangeTest, BackfillsBesideWrites) {
  int number = 100;
  const auto write_rows = [&] {
    ++number;
    Execute(fmt::format("UPDATE t SET u = {0}, id = {0} WHERE id = {1}", number, number * 7 % 40));
    Execute(fmt::format("DELETE FROM t WHERE id = {}", number * 11 % 120));
  };
  for (const bool is_unique : {true, false}) {
    TableBuilder builder(*table_);
    PutWithIndexState(is_unique ? builder.AddUniqueIndex({"u"}) : builder.AddIndex({"v", "u"}),
                      SchemaState::kWriteOnly);
    ASSERT_TRUE(Backfill(write_rows).ok());
    PutWithIndexState(TableBuilder(*table_), SchemaState::kPublic);
    database_.ExpectConsistentIndexes();
  }
}

TEST_P(SchemaChangeTest, BackfillFindsDuplicates) {
  PutWithIndexState(TableBuilder(*table_).AddUniqueIndex({"v"}), SchemaState::kWriteOnly);
  const Status status = Backfill([] {});
  EXPECT_TRUE(HasErrorCode(status, errors::kDuplicateEntry));
  EXPECT_EQ(GetMessage(status), "Duplicate entry '0' for key 't.v'");
}

TEST_P(SchemaChangeTest, DeletionKeepsTheUniqueEntryOfAnotherRow) {
  PutWithIndexState(TableBuilder(*table_).AddUniqueIndex({"u"}), SchemaState::kWriteOnly);
  ASSERT_EQ(Execute("INSERT INTO t VALUES (100, 7, 0)"), "ok 1");
  ASSERT_EQ(Execute("DELETE FROM t WHERE id = 7"), "ok 1");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (101, 7, 0)"), "error 1062");
}

TEST_P(SchemaChangeTest, AddsAndDropsColumnsWithoutRewritingRows) {
  TableBuilder builder(*table_);
  std::vector<catalog::Column>& columns = builder.AddColumn("w").table().columns;
  ByteWriter writer(&columns.back().initial_value);
  WriteValue(Value::Int(42), writer);
  columns.erase(columns.begin() + 1);
  database_.PutTable(builder);
  EXPECT_EQ(Execute("UPDATE t SET v = 5 WHERE id = 1"), "ok 1");
  EXPECT_EQ(Execute("UPDATE t SET w = NULL WHERE id = 2"), "ok 1");
  EXPECT_EQ(Execute("SELECT * FROM t WHERE id < 3 ORDER BY id"), "0,0,42;1,5,42;2,0,NULL");
}

TEST_P(SchemaChangeTest, RewritesEveryRowOnce) {
  const auto increment = [](std::span<Value> row) {
    row[2].SetInt(row[2].GetInt() + 1);
    return OkStatus();
  };
  TablePosition position;
  const auto rewrite_rows = [&] {
    while (RewriteRowBatch(database_.client(), session_.session(), table_, increment, 7, position)
               .value()) {
    }
    return OkStatus();
  };
  ASSERT_EQ(database_.RunOnFiber(rewrite_rows), OkStatus());
  EXPECT_EQ(position.row_count, 40);
  EXPECT_EQ(Execute("SELECT MIN(v), MAX(v) FROM t"), "1,1");
  database_.ExpectConsistentIndexes();
}

TEST_P(SchemaChangeTest, FencedVersionIsRefused) {
  const KeyRange rows = GetStorageRange(table_->GetPrimaryIndex().id);
  const auto fence_table = [&] {
    return database_.client().RaiseTableBarrier({table_->id, 2}, {&rows, 1});
  };
  ASSERT_EQ(database_.RunOnFiber(fence_table), OkStatus());
  EXPECT_EQ(Execute("SELECT * FROM t"), "error 60002");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (1, 1, 1)"), "error 60002");
  EXPECT_TRUE(database_.ReadCommittedEntries(0).empty());
}

INSTANTIATE_TEST_SUITE_P(TableKinds, SchemaChangeTest, testing::Bool());

}  // namespace
}  // namespace twinleaf::execution
