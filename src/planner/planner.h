#ifndef TWINLEAF_PLANNER_PLANNER_H_
#define TWINLEAF_PLANNER_PLANNER_H_

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "expression/expression.h"
#include "plan/statement.h"
#include "sql/ast.h"
#include "types/data_type.h"
#include "types/parameter_type.h"
#include "types/value.h"

// Turns syntax trees into distributed plans. Errors have MySQL's numbers.
namespace twinleaf::planner {

// The session's variables. A plan that reads one is not cacheable.
class VariableSource {
 public:
  virtual ~VariableSource() = default;

  virtual StatusOr<Value> GetSystemVariable(sql::VariableScope scope,
                                            std::string_view name) const = 0;
  virtual Value GetUserVariable(std::string_view name) const = 0;
  virtual Collation GetUserVariableCollation(std::string_view name) const = 0;
};

// Keeps binding errors from revealing the tables and columns that a user may not know of.
class TableVisibility {
 public:
  virtual ~TableVisibility() = default;

  virtual Status CheckVisible(const sql::TableName& name) const = 0;
};

// The session settings that a plan depends on.
struct PlanSettings {
  Collation connection_collation = kDefaultCollation;  // Of string literals and parameters.
  bool only_full_group_by = true;
  // Whether omitting a NOT NULL column without a default is error 1364.
  bool is_strict = true;
};

// Returns the definition of a generated table, or null. `name` is as the user wrote it.
using VirtualTableFinder = catalog::TablePointer (*)(std::string_view database,
                                                     std::string_view name);

// What PlanContext::parameters holds for a prepared statement.
enum class ParameterStage : uint8_t {
  kAsSent,
  kUntyped,    // Nothing. The plan describes the statement, and derives the types of its markers.
  kConverted,  // The result of ConvertParameters().
};

// The limit on the steps that views, common tables and subqueries expand a statement to.
inline constexpr size_t kMaxPlanningWork = 500'000;

struct PlanContext {
  const catalog::Catalog* catalog = nullptr;
  std::string_view database;  // Empty if none is selected.
  PlanSettings settings;
  // sql_select_limit: the LIMIT of a SELECT that has none.
  uint64_t select_limit = UINT64_MAX;
  // One for each parameter. Only their types (GetParameterType) are used, except by EXPLAIN.
  RowView parameters;
  ParameterStage parameter_stage = ParameterStage::kAsSent;
  ParameterTypes parameter_types = {};              // From the plan of ParameterStage::kUntyped.
  uint32_t partition_count = 1;                     // Only for EXPLAIN.
  const VariableSource* variables = nullptr;        // Optional.
  VirtualTableFinder find_virtual_table = nullptr;  // Optional.
  const TableVisibility* visibility = nullptr;      // Optional.
  bool locks_all_reads = false;                     // As in a SERIALIZABLE transaction.
  // A locking read of a table with catalog::PendingCutover::kPrimaryKey also locks the key that
  // each row has in the previous definition, whose transactions may still be open.
  bool locks_former_keys = false;
  size_t max_work = kMaxPlanningWork;  // Beyond it, planning fails with errors::kStatementTooLarge.
};

struct ResultColumn {
  std::string name;
  DataType type;  // The values of a DECIMAL can be text, if they have fewer digits than its scale.
  // The rest is set only for a plain column reference.
  std::string table_alias;
  catalog::TablePointer table;  // Null for a column of a derived table.
  uint32_t position = 0;        // In `table`.
};

// kLock is FOR UPDATE, and comes with kSelect.
enum class TableOperation : uint8_t { kSelect, kInsert, kUpdate, kDelete, kLock };

// A table or view that the user needs a privilege for. A view stands for the tables under it.
struct TableUse {
  bool operator==(const TableUse&) const = default;

  std::string database;
  std::string name;
  TableOperation operation = TableOperation::kSelect;
};

struct StatementPlan {
  plan::Statement statement;
  std::vector<ResultColumn> columns;           // Of a plan::Query.
  std::vector<TableUse> table_uses;            // Without virtual tables and what is under views.
  std::vector<TableUse> indirect_table_uses;   // The tables and views under views.
  std::vector<ParameterType> parameter_types;  // For ParameterStage::kUntyped.
  std::vector<TableId> source_table_ids;  // One for each occurrence of a table, also as a target.
  bool is_cacheable = true;
  bool has_locking_read = false;
  bool has_exclusive_read = false;     // FOR UPDATE
  bool is_unrestricted_write = false;  // UPDATE or DELETE without a key range or a LIMIT
  size_t work = 0;                     // The planning steps, with which the size of the plan grows.
};

// Plans SELECT, INSERT, REPLACE, UPDATE and DELETE, and these:
//   EXPLAIN     a Query that returns the text of the plan, one line in each row
//   DO, SET     a Query with one row: a column for each expression or assigned value (NULL for
//               DEFAULT)
//   LOAD DATA   an Insert whose source reads one VirtualScan, with a string column for each field
StatusOr<StatementPlan> PlanStatement(const sql::Statement& statement, const PlanContext& context);

// `is_stored` marks the definition of an existing view; see expression::MakeCoercedCall().
StatusOr<StatementPlan> PlanQuery(const sql::Query& query, const PlanContext& context,
                                  bool is_stored = false);

// Binds a default, CHECK or generation expression. Column `i` of `table` is slot `i`.
StatusOr<expression::ExpressionPtr> BindTableExpression(const sql::Expression& expression,
                                                        const catalog::Table& table);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_PLANNER_H_
