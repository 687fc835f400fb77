#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_STATEMENT_CACHE_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_STATEMENT_CACHE_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "aggregator/connection/result_writer.h"
#include "aggregator/diagnostics/statement_statistics.h"
#include "aggregator/session/prepared_memory.h"
#include "execution/statement.h"
#include "locking/resource_set.h"
#include "planner/fan_out_advice.h"
#include "planner/plan_cache.h"
#include "planner/planner.h"
#include "sql/ast.h"
#include "sql/dialect.h"

namespace twinleaf::ddl {
struct CompiledRoutine;
}

namespace twinleaf::aggregator {

// A plan with everything that the server needs in order to run it.
struct ExecutablePlan {
  execution::CompiledStatementPointer executable;
  ResultColumns columns;
  std::vector<planner::TableUse> table_uses;
  std::vector<catalog::TablePointer> tables;  // Distinct.
  std::vector<planner::TableUse> view_uses;   // Also those under other views.
  std::vector<binder::DefinerUse> definer_uses;
  std::vector<planner::TableUse> explained_uses;  // What EXPLAIN shows under the views.
  locking::ResourceSet table_accesses;
  // The written tables that no subquery, join or view of the statement reads a second time.
  std::vector<TableId> write_only_table_ids;
  std::vector<std::string> into_variables;
  // Not empty in the plan that describes a prepared statement with parameters, which never runs.
  std::vector<ParameterType> parameter_types;
  uint64_t max_execution_time_ms = 0;
  size_t node_count = 0;      // Its planning steps, slots and columns.
  size_t allocated_size = 0;  // As the allocator reports it, or zero.
  ShapePointer shape;         // Null if the statement is not counted in the statistics.
  planner::FanOutAdvice fan_out_advice;
  // Only for EXPLAIN ANALYZE, whose plan is not cached.
  std::vector<planner::PlanLine> measured_lines;
  std::shared_ptr<execution::OperatorMeasurements> measurements;
  // See planner::StatementPlan and plan_variants.h. A guessed plan gets the inputs of its first
  // variant.
  std::vector<catalog::TablePointer> estimated_tables;
  mutable std::shared_ptr<const optimizer::EstimateInputs> estimate_inputs;
  std::shared_ptr<ExecutablePlan> guessed_plan;  // Set in a variant.
  bool is_cacheable = false;
  binder::FunctionEffects function_effects = binder::FunctionEffects::kNoCalls;
  bool is_single_row_insert = false;  // With VALUES.
  bool is_query = false;
  bool is_select = false;  // Not the query of SET or DO.
  bool is_insert = false;
  bool is_update = false;
  bool is_ignore = false;
  bool sets_found_rows =
      false;  // To its matched rows: UPDATE, INSERT ... SELECT, SQL_CALC_FOUND_ROWS.
  bool has_locking_read = false;
  bool locks_former_keys = false;  // See planner::PlanContext.
  bool is_unrestricted_write = false;
  bool has_exclusive_read = false;
  bool uses_temporary_table = false;  // The lists above omit those.
  bool writes_only_temporary_tables = false;
};

using PlanPointer = std::shared_ptr<const ExecutablePlan>;

template <typename Node>
inline constexpr bool kIsDataStatement =
    std::is_same_v<Node, sql::SelectStatement> || std::is_same_v<Node, sql::InsertStatement> ||
    std::is_same_v<Node, sql::UpdateStatement> || std::is_same_v<Node, sql::DeleteStatement>;

// The valid text of a prepared statement. The connections of one thread share it. It keeps no
// syntax tree, which would be many times larger, and which a cached plan does not need.
struct PreparedText {
  StatusOr<sql::Statement> Parse() const;
  std::string_view text() const { return std::string_view(key).substr(1); }
  // Counts the text against the budget, unless that has been done. See PreparedMemory::Resize().
  Status ReserveMemory(size_t connection_size) const;

  std::string key;  // One byte for the dialect, then the text.
  sql::Dialect dialect;
  uint32_t parameter_count = 0;
  bool is_data_statement = false;
  bool is_show_statement = false;
  bool is_account_statement = false;  // Its text can hold a password.
  mutable PreparedMemory memory;      // Charged by the first connection that keeps the text.
};

// The memory of a prepared statement beside its text, and that of a PreparedText.
inline constexpr size_t kPreparedStatementOverhead = 384;

class StatementCompiler;

// What one SQL thread remembers about the statements that it has seen. Its size is bounded.
class StatementCache {
 public:
  // The plans of `thread_count` such caches take at most an eighth of the node's memory budget, and
  // their routines a sixteenth.
  explicit StatementCache(size_t thread_count);

  planner::PlanCache<ExecutablePlan>& plans() { return plans_; }
  planner::PlanCache<ddl::CompiledRoutine>& routines() { return routines_; }

  // Checks the syntax of `text`, which may have parameter markers, unless it has done so before.
  // Equal texts give the same object for as long as it exists.
  StatusOr<std::shared_ptr<const PreparedText>> Prepare(std::string_view text, sql::Dialect dialect,
                                                        StatementCompiler& compiler);

 private:
  using TextIndex = absl::flat_hash_map<absl::string_view, std::weak_ptr<const PreparedText>>;

  planner::PlanCache<ExecutablePlan> plans_;
  planner::PlanCache<ddl::CompiledRoutine> routines_;
  // By key. A text removes its entry when it is destroyed, which can be after this object.
  std::shared_ptr<TextIndex> texts_ = std::make_shared<TextIndex>();
  // For clients that prepare and close a statement at each use.
  std::vector<std::shared_ptr<const PreparedText>> recent_texts_;
  size_t recent_text_size_ = 0;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_STATEMENT_CACHE_H_
