#include "tests/unit/execution/test_database.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <utility>

#include "planner/planner.h"
#include "sql/parser.h"
#include "types/format.h"

namespace twinleaf::execution {
namespace {

// Stands for an id that TestDatabase::PutTable() assigns.
constexpr catalog::StorageId kUnassignedSequence = UINT32_MAX;

class TextSink : public ResultSink {
 public:
  explicit TextSink(const std::vector<DataType>* types) : types_(*types) {}

  Status AddRow(const ResultRow& row) override {
    std::vector<std::string> values;
    values.reserve(row.size());
    for (size_t i = 0; i < row.size(); ++i) values.push_back(FormatValue(row[i], types_[i]));
    rows_.push_back(fmt::format("{}", fmt::join(values, ",")));
    return OkStatus();
  }

  std::string GetText() const { return fmt::format("{}", fmt::join(rows_, ";")); }

 private:
  const std::vector<DataType>& types_;
  std::vector<std::string> rows_;
};

}  // namespace

TableBuilder::TableBuilder(std::string name) : table_{.database = "db", .name = std::move(name)} {}

TableBuilder::TableBuilder(const catalog::Table& table) : table_(table) { ++table_.version; }

TableBuilder& TableBuilder::AddColumn(std::string name, DataType type) {
  table_.columns.push_back(
      {.id = table_.next_column_id++, .name = std::move(name), .type = std::move(type)});
  return *this;
}

TableBuilder& TableBuilder::SetAutoIncrement(std::string_view column) {
  table_.columns[*table_.FindColumn(column)].sequence_id = kUnassignedSequence;
  return *this;
}

TableBuilder& TableBuilder::SetShardKey(const Names& columns) {
  table_.shard_key = FindColumns(columns);
  return *this;
}

TableBuilder& TableBuilder::SetReference() {
  table_.is_reference = true;
  return *this;
}

TableBuilder& TableBuilder::SetPrimaryKey(const Names& columns) {
  if (table_.shard_key.empty() && !table_.is_reference) SetShardKey(columns);
  for (const uint32_t position : FindColumns(columns))
    table_.columns[position].type.nullable = false;
  AddUniqueIndex(columns);
  catalog::Index& primary = table_.indexes.back();
  primary.name = "PRIMARY";
  if (std::exchange(primary.is_global, false)) {
    catalog::Index global = primary;
    global.is_global = global.is_hidden = true;
    table_.indexes.push_back(std::move(global));
  }
  return *this;
}

TableBuilder& TableBuilder::AddIndex(const Names& columns, bool is_global) {
  catalog::Index& index = table_.indexes.emplace_back();
  index.name = fmt::format("{}", fmt::join(columns, "_"));
  index.is_global = is_global;
  for (const uint32_t position : FindColumns(columns)) index.columns.push_back({position});
  return *this;
}

TableBuilder& TableBuilder::AddUniqueIndex(const Names& columns) {
  AddIndex(columns);
  catalog::Index& index = table_.indexes.back();
  index.is_unique = true;
  index.is_global = !table_.ContainsShardKey(index);
  return *this;
}

TableBuilder& TableBuilder::AddForeignKey(const Names& columns, std::string parent,
                                          Names parent_columns, catalog::ReferentialAction action) {
  table_.foreign_keys.push_back({.name = fmt::format("{}_{}", table_.name, columns.front()),
                                 .columns = FindColumns(columns),
                                 .parent_database = "db",
                                 .parent_table = std::move(parent),
                                 .parent_columns = std::move(parent_columns),
                                 .on_delete = action,
                                 .on_update = action});
  return *this;
}

TableBuilder& TableBuilder::AddCheck(std::string expression) {
  table_.checks.push_back({.name = "valid", .expression = std::move(expression)});
  return *this;
}

std::vector<uint32_t> TableBuilder::FindColumns(const Names& columns) const {
  std::vector<uint32_t> positions;
  positions.reserve(columns.size());
  for (const std::string& name : columns) positions.push_back(table_.FindColumn(name).value());
  return positions;
}

TestDatabase::TestDatabase(uint32_t partition_count, access::ProgramLoader loader)
    : SimulatedPartitions(partition_count, loader),
      catalog_(catalog::Catalog::Decode(state_).value()) {
  catalog::CatalogEditor editor(*catalog_);
  editor.PutDatabase({.name = "db"});
  ApplyChange(editor);
}

catalog::TablePointer TestDatabase::PutTable(TableBuilder builder) {
  catalog::Table& table = builder.table();
  catalog::CatalogEditor editor(*catalog_);
  if (table.id == 0) table.id = editor.AllocateId();
  for (catalog::Index& index : table.indexes) {
    if (index.id == 0) index.id = editor.AllocateId();
  }
  for (catalog::Column& column : table.columns) {
    if (column.sequence_id == kUnassignedSequence) column.sequence_id = editor.AllocateId();
  }
  editor.PutTable(table);
  ApplyChange(editor);
  return GetTable(table.name);
}

catalog::TablePointer TestDatabase::GetTable(std::string_view name) const {
  return catalog_->FindTable("db", name);
}

void TestDatabase::ApplyChange(const catalog::CatalogEditor& editor) {
  for (const auto& [key, value] : editor.change().puts()) (*state_.mutable_entries())[key] = value;
  state_.set_version(state_.version() + 1);
  catalog_ = catalog::Catalog::Decode(state_, catalog_.get()).value();
}

void TestDatabase::ExpectConsistentIndexes() {
  ASSERT_EQ(RunOnFiber([this] { return simulation::CheckStoredEntries(client(), *catalog_); }),
            OkStatus());
}

TestSession::TestSession(TestDatabase* database)
    : database_(*database),
      session_(database->client().CreateSession()),
      context_{.client = &database->client(),
               .session = session_.get(),
               .sequences = &sequences_,
               .evaluation = &evaluation_} {
  evaluation_.statement_time += std::chrono::hours(24);
}

StatusOr<CompiledStatementPointer> TestSession::Compile(std::string_view sql) {
  TL_ASSIGN_OR_RETURN(const sql::Statement statement, sql::ParseStatement(sql));
  TL_ASSIGN_OR_RETURN(
      const planner::StatementPlan plan,
      planner::PlanStatement(statement, {.catalog = &database_.catalog(), .database = "db"}));
  column_types_.clear();
  for (const planner::ResultColumn& column : plan.columns) column_types_.push_back(column.type);
  return CompileStatement(plan.statement, database_.catalog());
}

std::string TestSession::Run(std::string_view sql) {
  TextSink sink(&column_types_);
  const Status status = database_.RunOnFiber([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CompiledStatementPointer statement, Compile(sql));
    evaluation_.warnings.Clear();
    evaluation_.strict = column_types_.empty();
    TL_ASSIGN_OR_RETURN(result_, statement->Execute(context_, &sink));
    return OkStatus();
  });
  error_message_ = GetMessage(status);
  if (!status.ok()) return fmt::format("error {}", GetErrorCode(status).number);
  return column_types_.empty() ? fmt::format("ok {}", result_.affected_rows) : sink.GetText();
}

}  // namespace twinleaf::execution
