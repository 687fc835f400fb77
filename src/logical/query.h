#ifndef TWINLEAF_LOGICAL_QUERY_H_
#define TWINLEAF_LOGICAL_QUERY_H_

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "logical/result_column.h"
#include "logical/slots.h"
#include "plan/node.h"

// The logical plan: a tree of query blocks whose names are resolved to slots. It says nothing about
// the choice of indexes, join order or partitions, and refers to no syntax tree.
namespace twinleaf::logical {

struct LogicalQuery;
struct Source;
using LogicalQueryPointer = std::shared_ptr<LogicalQuery>;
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
  LogicalQueryPointer query;
  std::vector<plan::Computation> computations;
};

struct Source {
  enum class Kind : uint8_t {
    kTable,      // From `table` to `usable_indexes`.
    kVirtual,    // `table`, `first_slot`.
    kDerived,    // `query`.
    kOuterJoin,  // `group` is the nullable side. Its conditions include those of ON.
    kAppend,     // `branches`.
    kRecursion,  // `branches`, `steps`, `previous_slots`, `is_distinct`.
    kJsonTable,  // `json_table`.
  };

  Kind kind = Kind::kTable;
  SlotSet slots;          // Those that expressions outside the source can read.
  SlotSet earlier_slots;  // Those of the sources that must come before this one.
  SlotSet lateral_slots;  // Those of other sources that LATERAL or JSON_TABLE() reads.
  std::string alias;
  std::string merged_alias;  // Of the outermost view or derived table that it was merged from.
  catalog::TablePointer table;
  Slot first_slot = 0;                // Column `i` of `table` is in slot `first_slot + i`.
  std::optional<plan::RowLock> lock;  // Of a locking clause, or of a table that is changed.
  bool is_written = false;            // It is a target of UPDATE or DELETE.
  // For the passes of planner::LockPlanner. See plan::RowLock::is_acquired and plan::Scan.
  bool acquires_locks = true;
  std::optional<Slot> key_slot;
  Expression last_key;
  std::vector<uint32_t> usable_indexes;
  bool has_forced_index = false;  // FORCE INDEX has chosen `usable_indexes`.
  bool has_index_hints = false;
  // If set, the source has only `key_slot`. See plan::Scan::counts_documents.
  std::optional<plan::FulltextSearch> counted_search;
  LogicalQueryPointer query;
  JoinGroup group;
  plan::JsonTable json_table;
  std::vector<Branch> branches;
  std::vector<Branch> steps;
  plan::Slots previous_slots;
  bool is_distinct = false;
  bool is_read_once = false;  // The aggregator keeps the rows of the table from their first use.
  bool is_merged = false;     // It comes from the FROM clause of a derived or common table.
  bool is_view = false;
  bool is_subquery = false;  // It stands for IN (query), which a locking clause does not cover.
};

struct OrderKey {
  Expression value;
  bool is_descending = false;
};

struct LogicalWindow {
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

// GROUP BY ... WITH ROLLUP. At level `n`, the rows are grouped by the first `n` group keys.
struct Rollup {
  std::vector<plan::Computation> inputs;  // Computed once for each input row, for all levels.
  plan::Slots keys;  // What later clauses read for each group key. It is NULL if it is rolled up.
  Slot level = 0;
};

// The clauses apply in the order of the members. After grouping, a slot of `from` holds the value
// of the group's first row, so expressions need no rewriting.
struct LogicalQuery {
  JoinGroup from;
  bool is_grouped = false;
  ExpressionList group_keys;
  std::optional<Rollup> rollup;
  std::vector<plan::AggregateOutput> aggregates;
  Expression having;
  std::vector<LogicalWindow> windows;
  std::vector<Output> outputs;
  bool is_distinct = false;
  std::vector<OrderKey> order;
  std::optional<plan::RowLimit> limit;
  std::optional<plan::RowLimit> counting_limit;  // Replaces `limit`. It has `reads_all_rows`.
  // It calls a function like RAND() or assigns a variable, so as a derived table it runs once.
  bool is_volatile = false;
  bool runs_for_each_lookup = false;  // The exception to that; see MarkVolatileTables().
  // Of the texts that a group or DISTINCT takes as equal, every plan returns the same one.
  bool has_reproducible_keys = false;
  // Rows that are equal in `order` have the same order in every plan. See BreakLimitTies().
  bool has_tie_order = false;
  // What the subqueries after grouping read from this query. A column of a merged derived table can
  // be computed.
  ExpressionList subquery_inputs = {};
  // The conditions of `from` that read an indexed column in place of its expression, each with the
  // condition that it was made from.
  std::vector<std::pair<Expression, Expression>> substituted_conditions = {};
};

SlotSet GetWindowSlots(const LogicalQuery& query);

// Returns the slots of the aggregates and window functions of `query`.
SlotSet GetComputedSlots(const LogicalQuery& query);

// Returns whether MySQL stores the rows of `query` in a temporary table, which rounds quotients.
bool IsMaterialized(const LogicalQuery& query);

// Adds a select item to `query`, whose FROM clause has the slots `own_slots`.
void AddOutput(Expression value, ResultColumn column, const SlotSet& own_slots, LogicalQuery& query,
               SlotTable& slots);

// Gives `output` another value, with its type and a new slot.
void ReplaceOutput(Expression value, Output& output, SlotTable& slots);

// Returns the column by which an enclosing query reads `output`.
Expression MakeOutputReference(const Output& output);

// Returns a source whose rows are those of `query`.
SourcePointer MakeDerivedSource(LogicalQueryPointer query);

// Returns `value`, with a cast unless it has `type` already.
Expression ConvertTo(const Expression& value, const DataType& type);

// Like ConvertTo(), for a `type` that was merged from those of several values. A character that its
// character set lacks is error 1267.
StatusOr<Expression> ConvertToMergedType(const Expression& value, const DataType& type);

// Returns what decides the group of `value`. That of a SET is its text, which can omit the member
// ''.
Expression MakeGroupKey(const Expression& value);

inline bool IsPlainText(const DataType& type) {
  return type.IsString() && !type.HasMembers() && !type.IsBinaryString();
}

// Returns whether different texts of `type` can be equal, as 'a' and 'A' or 'a' and 'a ' are.
inline bool HasEqualTexts(const DataType& type) {
  return IsPlainText(type) && type.collation != Collation::kUtf8mb4NoPadBin;
}

// Returns the type of a value that is computed from `type`. Drivers read TINYINT(1) as a boolean.
inline DataType RemoveBooleanWidth(const DataType& type) {
  return type.id == TypeId::kTinyInt ? MergeTypes(type, type) : type;
}

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_QUERY_H_
