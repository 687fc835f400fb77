#ifndef TWINLEAF_TESTS_UNIT_EXECUTION_TEST_DATABASE_H_
#define TWINLEAF_TESTS_UNIT_EXECUTION_TEST_DATABASE_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "execution/fragment/leaf_program.h"
#include "execution/statement.h"
#include "tests/simulation/harness/simulated_partitions.h"

namespace twinleaf::execution {

using Names = std::vector<std::string>;

// Builds a table of the database "db" without the DDL library, in any schema state. Its primary
// key is also its shard key, unless SetShardKey() is called before the indexes are added.
class TableBuilder {
 public:
  explicit TableBuilder(std::string name);
  explicit TableBuilder(const catalog::Table& table);  // Builds its next version.

  TableBuilder& AddColumn(std::string name, DataType type = DataType::Integer(TypeId::kInt));
  TableBuilder& SetAutoIncrement(std::string_view column);
  TableBuilder& SetShardKey(const Names& columns);
  TableBuilder& SetReference();
  TableBuilder& SetPrimaryKey(const Names& columns);
  TableBuilder& AddIndex(const Names& columns, bool is_global = false);
  TableBuilder& AddUniqueIndex(const Names& columns);
  TableBuilder& AddForeignKey(const Names& columns, std::string parent, Names parent_columns,
                              catalog::ReferentialAction action);
  TableBuilder& AddCheck(std::string expression);

  catalog::Table& table() { return table_; }

 private:
  std::vector<uint32_t> FindColumns(const Names& columns) const;

  catalog::Table table_;
};

// A catalog and simulated partitions.
class TestDatabase : public simulation::SimulatedPartitions {
 public:
  explicit TestDatabase(uint32_t partition_count = 8, access::ProgramLoader loader = nullptr);

  // Assigns the ids that `builder` lacks, and stores the table.
  catalog::TablePointer PutTable(TableBuilder builder);
  catalog::TablePointer GetTable(std::string_view name) const;

  // Expects that each entry is in its partition and that each public index has exactly the entries
  // of the rows, in every copy.
  void ExpectConsistentIndexes();

  const catalog::Catalog& catalog() const { return *catalog_; }

 private:
  void ApplyChange(const catalog::CatalogEditor& editor);

  topology::CatalogState state_;
  catalog::CatalogPointer catalog_;
};

// A client session on an aggregator of its own.
class TestSession {
 public:
  explicit TestSession(TestDatabase* database);

  StatusOr<CompiledStatementPointer> Compile(std::string_view sql);

  // Returns the rows of a query as "1,a;2,NULL", "ok N" with the affected row count, or "error N".
  std::string Run(std::string_view sql);

  Status Commit() {
    return database_.RunOnFiber([this] { return session_->Commit(); });
  }

  access::DataSession& session() { return *session_; }
  StatementContext& context() { return context_; }
  const StatementResult& result() const { return result_; }
  const std::string& error_message() const { return error_message_; }
  uint64_t GetWarningCount() const { return evaluation_.warnings.count(); }

 private:
  TestDatabase& database_;
  std::unique_ptr<access::DataSession> session_;
  SequenceCache sequences_{database_.environment().clock};
  expression::EvaluationContext evaluation_;
  StatementContext context_;
  std::vector<DataType> column_types_;
  StatementResult result_;
  std::string error_message_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_TESTS_UNIT_EXECUTION_TEST_DATABASE_H_
