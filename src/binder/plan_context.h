#ifndef TWINLEAF_BINDER_PLAN_CONTEXT_H_
#define TWINLEAF_BINDER_PLAN_CONTEXT_H_

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/cluster_version.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "plan/table_statistics.h"
#include "sql/ast.h"
#include "types/data_type.h"
#include "types/parameter_type.h"
#include "types/value.h"

// Everything other than its text that the plan of a statement depends on.
namespace twinleaf::binder {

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
  bool has_signed_subtraction = false;  // NO_UNSIGNED_SUBTRACTION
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
  // One for each parameter. Only their types (GetParameterType) are used by a cacheable plan.
  RowView parameters;
  ParameterStage parameter_stage = ParameterStage::kAsSent;
  ParameterTypes parameter_types = {};              // From the plan of ParameterStage::kUntyped.
  uint32_t partition_count = 1;                     // Only for EXPLAIN and estimates.
  TimeZone time_zone = {};                          // Only for estimates.
  const VariableSource* variables = nullptr;        // Optional.
  VirtualTableFinder find_virtual_table = nullptr;  // Optional.
  const TableVisibility* visibility = nullptr;      // Optional.
  const plan::StatementStatistics* statistics = nullptr;  // Without them, the planner guesses.
  bool locks_all_reads = false;                           // As in a SERIALIZABLE transaction.
  // A locking read of a table with catalog::PendingCutover::kPrimaryKey also locks the key that
  // each row has in the previous definition, whose transactions may still be open.
  bool locks_former_keys = false;
  bool reads_summaries_from_snapshot =
      false;  // An INSERT ... SELECT with GROUP BY locks no source.
  // UPDATE and DELETE set plan::RowLock::is_filtered, as under READ COMMITTED.
  bool filters_write_locks = false;
  bool refuses_unrestricted_writes = false;  // sql_safe_updates
  bool measures_operators = false;           // For EXPLAIN ANALYZE.
  // A plan for an earlier version stays valid.
  ClusterVersion active_version = cluster_version::kBaseline;
  // For the INSERT by which ALTER TABLE copies a table: it converts as a schema job does, and 0 is
  // an explicit AUTO_INCREMENT value.
  bool converts_stored_values = false;
  bool keeps_zero_ids = false;
  // For the statements of a channel, whose numbers FLOAT(M,D) and DOUBLE(M,D) do not round.
  bool writes_row_images = false;
  size_t max_work = kMaxPlanningWork;  // Beyond it, planning fails with errors::kStatementTooLarge.
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_PLAN_CONTEXT_H_
