#ifndef TWINLEAF_PLANNER_BINDER_BOUND_QUERY_H_
#define TWINLEAF_PLANNER_BINDER_BOUND_QUERY_H_

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plan/node.h"
#include "planner/planner.h"
#include "planner/slots.h"

// What the binder gives to the optimizer: queries whose names are resolved to slots, and which say
// nothing yet about indexes, join order or partitions.
namespace twinleaf::planner {

struct BoundQuery;
struct Namespace;
struct Source;
using BoundQueryPointer = std::shared_ptr<BoundQuery>;
using SourcePointer = std::shared_ptr<Source>;

// The product of `sources`, in any order, filtered by `conditions`. Without sources it has one row.
struct JoinGroup {
  SlotSet GetSlots() const;
  void Append(JoinGroup other);
  // Returns whether a derived table among `sources` has an ORDER BY.
  bool HasOrderedSource() const;

  std::vector<SourcePointer> sources;
  ExpressionList conditions;  // Conjuncts.
};

// One operand of a set operation. `computations` write the operation's slots.
struct Branch {
  BoundQueryPointer query;
  std::vector<plan::Computation> computations;
};

struct Source {
  enum class Kind : uint8_t {
    kTable,      // From `table` to `usable_indexes`.
    kVirtual,    // `table`, `first_slot`.
    kValues,     // `rows`, which are constant.
    kDerived,    // `query`.
    kOuterJoin,  // `group` is the nullable side. Its conditions include those of ON.
    kAppend,     // `branches`.
    kRecursion,  // `branches`, `steps`, `previous_slots`, `is_distinct`.
  };

  Kind kind = Kind::kTable;
  SlotSet slots;          // Those that expressions outside the source can read.
  SlotSet earlier_slots;  // Those of the sources that STRAIGHT_JOIN puts before this one.
  std::string alias;
  std::string merged_alias;  // Of the outermost view or derived table that it was merged from.
  catalog::TablePointer table;
  Slot first_slot = 0;                // Column `i` of `table` is in slot `first_slot + i`.
  std::optional<plan::RowLock> lock;  // Of a locking clause, or of a table that is changed.
  bool is_written = false;            // It is a target of UPDATE or DELETE.
  // For the passes of plan_locking.cc. See plan::RowLock::is_acquired and plan::Scan.
  bool acquires_locks = true;
  std::optional<Slot> key_slot;
  Expression last_key;
  std::vector<uint32_t> usable_indexes;
  std::vector<ExpressionList> rows;
  BoundQueryPointer query;
  JoinGroup group;
  std::vector<Branch> branches;
  std::vector<Branch> steps;
  plan::Slots previous_slots;
  bool is_distinct = false;
  bool is_read_once = false;  // The aggregator keeps the rows of the table from their first use.
  bool is_merged = false;     // It comes from the FROM clause of a derived or common table.
  bool is_subquery = false;   // It stands for IN (query), which a locking clause does not cover.
};

struct OrderKey {
  Expression value;
  bool is_descending = false;
};

struct BoundWindow {
  ExpressionList partition_keys;
  std::vector<OrderKey> order_keys;
  std::vector<plan::WindowFunction> functions;
  ExpressionList tie_breakers = {};  // They order the peers.
};

struct Output {
  Expression value;
  Slot slot = 0;  // The slot of `value` itself if that is a column of the query.
  ResultColumn column;
};

// The clauses apply in the order of the members. After grouping, a slot of `from` holds the value
// of the group's first row, so expressions need no rewriting.
struct BoundQuery {
  JoinGroup from;
  // The columns of `from`, which ON DUPLICATE KEY UPDATE can read. Only of an outermost SELECT.
  std::shared_ptr<const Namespace> from_columns;
  bool is_grouped = false;
  ExpressionList group_keys;
  bool has_grand_total = false;  // Of ROLLUP: one group has all input rows.
  std::vector<plan::AggregateOutput> aggregates;
  Expression having;
  std::vector<BoundWindow> windows;
  std::vector<Output> outputs;
  bool is_distinct = false;
  std::vector<OrderKey> order;
  std::optional<plan::RowLimit> limit;
  std::optional<plan::RowLimit> counting_limit;  // Replaces `limit`. It has `reads_all_rows`.
  // It calls a function like RAND() or assigns a variable, so as a derived table it runs once.
  bool is_volatile = false;
  // What the subqueries after grouping read from this query. A column of a merged derived table can
  // be computed.
  ExpressionList subquery_inputs = {};
};

// Returns the slots of the aggregates and window functions of `query`.
SlotSet GetComputedSlots(const BoundQuery& query);

// Returns whether MySQL stores the rows of `query` in a temporary table, which rounds quotients.
bool IsMaterialized(const BoundQuery& query);

// Makes the windows of `query` and of its derived tables order their peers alike in every plan.
void BreakWindowTies(BoundQuery& query);

// Returns the column by which an enclosing query reads `output`.
Expression MakeOutputReference(const Output& output);

// Returns a source whose rows are those of `query`.
SourcePointer MakeDerivedSource(BoundQueryPointer query);

// Returns `value`, with a cast unless it has `type` already.
Expression ConvertTo(const Expression& value, const DataType& type);

// Like ConvertTo(), for a `type` that was merged from those of several values. A character that its
// character set lacks is error 1267.
StatusOr<Expression> ConvertToMergedType(const Expression& value, const DataType& type);

// The index of a subquery expression refers to one of these until the optimizer replaces it.
struct BoundSubquery {
  plan::Subquery::Kind kind = plan::Subquery::Kind::kScalar;
  BoundQueryPointer query;
  Expression value;
  SlotSet outer_slots;         // Those that `query` reads.
  ExpressionList in_operands;  // The left side of IN, one for each output.
  bool is_deterministic = true;
  std::set<std::string> read_variables = {};
  bool is_read_in_advance = false;  // See plan::Statement::advance_reads.
};

// What the binder and the optimizer share while they plan one statement.
struct PlanningState {
  // Counts `units` of work, and fails once views, common tables or nested subqueries have
  // multiplied it beyond a limit.
  Status ChargeWork(size_t units);

  // Counts one more use of `value` as work, because a shared tree is evaluated and sent for each.
  Status ChargeCopy(const Expression& value);

  SlotTable slots;
  std::deque<BoundSubquery> subqueries;       // It grows while its elements are being planned.
  std::optional<plan::RowLock> default_lock;  // For the tables without Source::lock.
  std::map<std::string, DataType> assigned_variables;
  std::vector<std::string> variable_reads;  // The names of user variables, in the order of binding.
  // Set while it is bound as the right side of IN, which sees all digits of its quotients.
  const sql::SetOperation* compared_operation = nullptr;
  bool is_select = false;
  bool assigns_variables = false;
  bool changes_user_locks = false;
  bool locks_whole_table = false;      // A table with Source::lock is read without key ranges.
  bool has_repeated_times = false;     // Set for plan::Statement::repeated_time_plan.
  ExpressionList assumed_local_times;  // See plan::Statement.
  ExpressionList advance_reads;        // The same.
  size_t volatile_call_count = 0;
  size_t work = 0;
  size_t max_work = 0;
  bool locks_former_keys = false;  // See PlanContext.
};

// Returns what decides the group of `value`. That of a SET is its text, which can omit the member
// ''.
Expression MakeGroupKey(const Expression& value);

// Returns the type of a value that is computed from `type`. Drivers read TINYINT(1) as a boolean.
inline DataType RemoveBooleanWidth(const DataType& type) {
  return type.id == TypeId::kTinyInt ? MergeTypes(type, type) : type;
}

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_BINDER_BOUND_QUERY_H_
