// The work for a large value runs as a long step, and so not on the event loop of a leaf.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <utility>

#include "execution/maintenance/schema_change.h"
#include "tests/unit/execution/test_database.h"

namespace twinleaf::execution {
namespace {

int long_step_count = 0;

class CountingContext final : public access::ProgramContext {
 public:
  explicit CountingContext(access::ProgramContext& context) : context_(context) {}

  size_t GetPartitionCount() const override { return context_.GetPartitionCount(); }
  access::PartitionAccess& GetPartition(size_t index) override {
    return context_.GetPartition(index);
  }
  std::string_view GetSharedArguments() const override { return context_.GetSharedArguments(); }
  std::string_view GetPartitionArguments(size_t index) const override {
    return context_.GetPartitionArguments(index);
  }
  std::string& GetOutput() override { return context_.GetOutput(); }
  Status FlushOutputIfFull() override { return context_.FlushOutputIfFull(); }
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override {
    ++long_step_count;
    return context_.RunLongStep(memory_size, step);
  }

 private:
  access::ProgramContext& context_;
};

class CountingProgram final : public access::LoadedProgram {
 public:
  explicit CountingProgram(std::shared_ptr<const access::LoadedProgram> program)
      : program_(std::move(program)) {}

  Status Run(access::ProgramContext& context) const override {
    CountingContext counting_context(context);
    return program_->Run(counting_context);
  }

 private:
  std::shared_ptr<const access::LoadedProgram> program_;
};

StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadCountingProgram(std::string_view code) {
  TL_ASSIGN_OR_RETURN(auto program, LoadProgram(code));
  return std::make_shared<CountingProgram>(std::move(program));
}

class LongStepTest : public testing::Test {
 protected:
  // The row has a JSON text of 90 kB with 10,000 distinct words.
  void SetUp() override {
    TableBuilder builder("t");
    builder.AddColumn("id").AddColumn("body", DataType::Text(kLongTextLength));
    table_ = database_.PutTable(builder.SetPrimaryKey({"id"}));
    std::string body;
    for (int i = 0; i < 10'000; ++i) body += fmt::format("word{} ", i);
    ASSERT_EQ(session_.Run(fmt::format("INSERT INTO t VALUES (1, '\"{}\"')", body)), "ok 1");
  }

  int CountLongSteps(std::string_view statement) {
    long_step_count = 0;
    EXPECT_EQ(session_.Run(statement), "ok 1") << session_.error_message();
    return long_step_count;
  }

  TestDatabase database_{/*partition_count=*/1, LoadCountingProgram};
  TestSession session_{&database_};
  catalog::TablePointer table_;
};

TEST_F(LongStepTest, SplitsALongTextIntoWords) {
  TableBuilder builder(*table_);
  builder.AddIndex({"body"}).table().indexes.back().is_fulltext = true;
  table_ = database_.PutTable(builder);
  long_step_count = 0;
  EXPECT_EQ(database_.RunOnFiber([&] {
    TablePosition position;
    return BackfillIndexBatch(database_.client(), session_.session(), table_,
                              table_->indexes.back(), /*max_row_count=*/1, position)
        .status();
  }),
            OkStatus());
  EXPECT_EQ(long_step_count, 1);
  EXPECT_EQ(CountLongSteps("UPDATE t SET body = CONCAT(body, ' end') WHERE id = 1"), 2);
  EXPECT_EQ(CountLongSteps("UPDATE t SET body = 'short text' WHERE id = 1"), 1);
  EXPECT_EQ(CountLongSteps("DELETE FROM t WHERE id = 1"), 0);
}

TEST_F(LongStepTest, EvaluatesTheExpressionsOfARunningSchemaChange) {
  constexpr std::string_view kUpdate = "UPDATE t SET body = CONCAT(body, ' ') WHERE id = 1";
  EXPECT_EQ(CountLongSteps(kUpdate), 0);
  TableBuilder builder(*table_);
  builder.AddCheck("JSON_VALID(body)").table().checks.back().state =
      catalog::SchemaState::kWriteOnly;
  database_.PutTable(builder);
  EXPECT_GT(CountLongSteps(kUpdate), 0);
}

}  // namespace
}  // namespace twinleaf::execution
