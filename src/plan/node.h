#ifndef TWINLEAF_PLAN_NODE_H_
#define TWINLEAF_PLAN_NODE_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "access/program.h"
#include "base/cursor.h"
#include "catalog/table.h"
#include "expression/aggregates/aggregate.h"
#include "expression/expression.h"
#include "plan/view_definition.h"
#include "types/data_type.h"

namespace twinleaf::expression {
struct JsonTableColumn;
}  // namespace twinleaf::expression

// Physical plan nodes, shared by aggregators and leaves.
//
// A running statement has one flat array of values. Every column that is read or computed has its
// own slot in it, and a column reference in an expression is a slot index. A node produces a row by
// writing slots; a node that buffers rows lists the slots that it saves and restores. A node can
// read any slot that was written before it was started, which is how the right side of a join and
// a correlated subquery see the outer row. Every node can be started again.
//
// A plan is correct for all parameters of the same types, whichever values it was estimated for.
namespace twinleaf::plan {

using Slot = uint32_t;
using Slots = std::vector<Slot>;
// Null where a member is described as optional.
using Expression = expression::ExpressionPtr;
using catalog::TablePointer;

struct Node;
using NodePointer = std::shared_ptr<const Node>;

// A value that is compared with a key column. It is evaluated when the node starts, and converted
// to the column's type. If the conversion is inexact, any superset of the matching rows is correct.
struct KeyValue {
  Expression value;
  // Whether NULL selects the NULL entries (IS NULL, <=>). Otherwise it selects nothing.
  bool matches_null = false;
};

// Returns whether equal keys mean that the comparison is true, and raises no warning.
inline bool IsEqualityOfKeys(const DataType& column, const DataType& operand) {
  return (column.IsInteger() && operand.IsInteger() && column.id != TypeId::kYear) ||
         (column.IsString() && operand.IsString() && !column.HasMembers() &&
          (column.IsBinaryString() || !operand.IsBinaryString()));
}

struct Bound {
  Expression value;  // NULL selects nothing.
  bool is_inclusive = true;
};

// The index entries whose first key columns (GetKeyColumns) equal `prefix` and whose next one is
// within the bounds.
struct IndexRange {
  std::vector<KeyValue> prefix;
  std::optional<Bound> lower;
  std::optional<Bound> upper;
  std::vector<Expression> excluded;  // The next column is not NULL, and equals none of these.
  Expression guard;                  // Optional. The range is empty unless it is true.
};

// Returns the columns that order the entries of `index` and that ranges can restrict: its own, and
// those of the primary key if it is a lookup index, or neither unique nor global.
inline std::vector<catalog::IndexColumn> GetKeyColumns(const catalog::Table& table,
                                                       const catalog::Index& index) {
  std::vector<catalog::IndexColumn> columns = index.columns;
  const catalog::Index& primary = table.GetPrimaryIndex();
  if (index.IsLookup() || (!index.is_unique && !index.is_global && &index != &primary)) {
    columns.insert(columns.end(), primary.columns.begin(), primary.columns.end());
  }
  return columns;
}

// Ranges of one local index. `ranges` is not empty.
struct IndexSearch {
  uint32_t index = 0;
  std::vector<IndexRange> ranges;
};

// The rows that any of the searches finds.
using IndexUnion = std::vector<IndexSearch>;

// The rows that MATCH ... AGAINST finds in one full-text index, or a superset of them.
struct FulltextSearch {
  uint32_t index = 0;
  Expression text;
  bool is_boolean = false;
  Expression finds_all_rows;  // Optional. If it is true, the scan ignores its searches.
};

struct ColumnSlot {
  uint32_t column = 0;  // Position in the table.
  Slot slot = 0;
};

// A scan locks the keys that it searches and the rows that they lead to, whether or not those pass
// its filter. With kSkipLocked it locks only the rows that it returns.
struct RowLock {
  enum class Wait : uint8_t { kWait, kNoWait, kSkipLocked };

  access::LockMode mode = access::LockMode::kExclusive;
  Wait wait = Wait::kWait;
  // If false, the scan only finds the latest rows for a later one to lock. With kSkipLocked it
  // leaves out those that it could not lock now.
  bool is_acquired = true;
  // For single keys of the primary index or of a global one.
  access::LockRetention retention = access::LockRetention::kAlways;
  // The scan may leave the rows that fail its filter to other writers. Since cluster version 7.
  bool is_filtered = false;
};

// Reads the current partition in index order. Only below EachPartition. The scan of a global index
// reads only its entries, so `columns` is limited to what they contain.
struct Scan {
  TablePointer table;
  uint32_t index = 0;  // Position in the table's indexes; 0 is the primary key.
  // In any order and possibly overlapping; each row is returned once. Empty means the whole index.
  std::vector<IndexRange> ranges;
  ScanDirection direction = ScanDirection::kForward;
  std::vector<ColumnSlot> columns;
  Expression filter;  // Optional. It repeats the predicates that `ranges` came from.
  std::optional<RowLock> lock;
  // Each has all rows that pass `filter`. While the scan rejects rows it counts their entries, and
  // it takes its remaining rows from one that proves short. The order of the rows stays the same.
  std::vector<IndexUnion> alternatives;
  // A limit may end the scan, so the number of entries in `ranges` does not tell its cost.
  bool stops_early = false;
  // If nonzero, the scan may leave out the rows that have the same values in this many key columns
  // as a row that it has returned: a loose index scan. Excludes `lock`.
  uint32_t distinct_part_count = 0;
  // Gets the stored key of each entry, as a binary string.
  std::optional<Slot> key_slot;
  // Optional. Unless they are NULL, the scan starts after and ends at these stored keys.
  Expression previous_key;
  Expression last_key;
  // The partition's arguments replace `ranges`. They list the begin and end keys of intervals in
  // scan order; an empty end marks a single key. Only execution::IntervalRouter sets it.
  bool has_routed_intervals = false;
  // If not empty, a scan of the primary index without `ranges` reads only the rows of these.
  std::vector<FulltextSearch> fulltext_searches = {};
  // The scan returns one row instead, whose `key_slot` has the partition's document counts for the
  // only full-text search. See expression/fulltext/fulltext_functions.h.
  bool counts_documents = false;
};

// Reads a table whose rows the aggregator generates, such as one of information_schema.
struct VirtualScan {
  TablePointer table;
  std::vector<ColumnSlot> columns;
  Expression filter;  // Optional.
};

// The rows of JSON_TABLE(). Only on the aggregator.
struct JsonTable {
  Expression document;  // Of type JSON.
  std::shared_ptr<const expression::JsonTableColumn> definition;
  Slots slots;  // Of all its columns.
};

// Each row has one expression for each of `slots`, which may be empty.
struct Values {
  Slots slots;
  std::vector<std::vector<Expression>> rows;
};

struct Filter {
  NodePointer input;
  Expression condition;
};

struct Computation {
  Slot slot = 0;
  Expression value;
};

// Evaluates `computations` in order for each row.
struct Project {
  NodePointer input;
  std::vector<Computation> computations;
};

// Non-negative integers, evaluated when the node starts. Their sum saturates.
struct RowLimit {
  Expression count;
  Expression offset;  // Optional.
  // Set for the outermost LIMIT, whose skipped rows FOUND_ROWS() includes.
  bool counts_skipped_rows = false;
  // The rows after the limit are read too, and count as skipped. Only on the aggregator.
  bool reads_all_rows = false;
};

// Starts `right` for each row of `left`, and keeps the order of `left`. It is an index join if
// `right` scans with outer slots in its ranges, and a hash join if `right` is a keyed Materialize.
struct Join {
  enum class Kind : uint8_t {
    kInner,
    kLeftOuter,  // An unmatched left row is returned with `right_slots` set to NULL.
    kSemi,       // Returns each left row that has a match, once.
    kAnti,       // Returns the left rows without a match.
    kSingle,     // Like kLeftOuter, but a second match is error 1242. Only on the aggregator.
  };

  Kind kind = Kind::kInner;
  NodePointer left;
  NodePointer right;
  Expression condition;  // Optional.
  Slots right_slots;
  // If set, `right` is a Remote without merge keys or pages, or a tree of operators above such
  // nodes without a Materialize. One call then serves many left rows: the join
  // buffers these slots of a batch of rows, routes each row, and sends its `Remote::inputs` to its
  // partitions. The leaf runs the fragment for each. The result is that of the unbatched join.
  std::optional<Slots> batched_left_slots;

  // For a batched join of index entries, which are not locked, with the rows that it locks. It
  // starts again if an entry has lost its row in between, and returns no row before that is known.
  bool repeats_until_matched = false;
  uint32_t first_batch_size = 0;  // The left rows that a limit is expected to need, or 0.
  // For a batched join that locks at most one row for each left row. No batch is larger than what
  // this limit still needs, so that no further row is locked.
  std::optional<RowLimit> claim_limit = {};
};

// `build` and `probe` have types whose values hash and compare alike under `type`.
struct HashKey {
  Expression build;  // Evaluated for each input row.
  Expression probe;  // Evaluated at each start.
  DataType type;
};

// Buffers `slots` of all input rows at the first start, and replays them at later starts: all
// rows if `keys` is empty, else those whose keys equal the probe. NULL equals nothing.
struct Materialize {
  NodePointer input;
  Slots slots;
  std::vector<HashKey> keys;
  // The outer slots that `input` reads. The buffer is rebuilt when one of their values changes.
  Slots dependencies;
  // All nodes with the same first slot use one buffer, although several subqueries contain them.
  // The planner sets `slots`. Only on the aggregator, and without `keys`.
  bool is_shared = false;
  // If the rows take much memory, each start runs `input` instead. Requires `is_shared`.
  bool can_repeat_input = false;
};

// Returns each input row once for each of `sets`, for an Aggregate by `keys` and `set_index`.
struct GroupingSets {
  static constexpr size_t kMaxKeyCount = 32;

  NodePointer input;
  Slots values;
  Slots keys;  // `keys[i]` gets `values[i]` if the set has bit `i`, and otherwise NULL.
  std::vector<uint32_t> sets;
  Slot set_index = 0;
};

struct AggregateOutput {
  Slot slot = 0;
  expression::AggregatePtr function;
};

// Groups by `keys`, under their collations, with NULL equal to NULL. Groups are returned in the
// order of their first rows, so without `aggregates` this is a streaming DISTINCT.
struct Aggregate {
  enum class Phase : uint8_t {
    kComplete,
    // Writes the serialized state of each aggregate to its slot. It can return a group in parts.
    kPartial,
    // Like kPartial, without `keys`: a group consists of rows with identical `carried` values.
    kBeforeJoin,
    kAfterJoin,  // Merges states like kFinal, and writes states like kPartial.
    kFinal,      // Merges the states that it finds in those slots, and writes the results there.
  };

  bool MergesStates() const { return phase >= Phase::kAfterJoin; }

  NodePointer input;
  Phase phase = Phase::kComplete;
  Slots keys;
  Slots carried;  // These keep the values of the group's first row.
  std::vector<AggregateOutput> aggregates;
  // Without input rows, returns one row in which `keys` and `carried` are NULL.
  bool has_default_row = false;
};

// Reads the groups of a materialized view in the current partition, in place of its table's rows. A
// group gives the columns of one of its rows, and the partial state of each aggregate, as
// Aggregate::Phase::kBeforeJoin does.
struct ViewScan {
  struct Output {
    enum class Source : uint8_t {
      kRowCount,
      kMeasure,
      kSampleRow,  // The aggregate ignores duplicates, and its arguments depend only on the keys.
    };

    AggregateOutput aggregate;
    Source source = Source::kRowCount;
    uint32_t measure_index = 0;
  };

  struct Requirement {
    Expression value;     // Such as a parameter where the view has a literal. It reads no slot.
    Expression constant;  // The view applies only if `value` is identical with it.
  };

  ViewDefinition definition;
  Slots input_slots;  // One for each value of the view's input row.
  // Of ViewDefinition::MakeKeyTable(). Empty means all groups.
  std::vector<IndexRange> key_ranges;
  Expression filter;  // Optional. It has the same result for all rows of a group.
  std::vector<Output> outputs;
  std::vector<Requirement> requirements;
  // Gives an equivalent result. It runs where the view is not built, or does not fit the
  // parameters, the session's settings or the transaction's snapshot.
  NodePointer fallback;
};

// NULL sorts first in ascending order.
struct SortKey {
  bool operator==(const SortKey&) const = default;

  Slot slot = 0;
  bool is_descending = false;
};

// A stable sort. `slots` includes the keys.
struct Sort {
  NodePointer input;
  std::vector<SortKey> keys;
  Slots slots;
  std::optional<RowLimit> top;  // Returns only the first offset + count rows.
  // `input` is an EachPartition that gives the rows of each partition in the order of `keys`.
  bool has_sorted_partitions = false;
};

// Sorts the rows if they are few, and otherwise returns them as they come. Only on the aggregator.
struct SortIfSmall {
  static constexpr size_t kMaxRowCount = 1000;
  static constexpr size_t kMaxSize = size_t{256} << 10;

  NodePointer input;
  std::vector<SortKey> keys;
  Slots slots;
};

struct Limit {
  NodePointer input;
  RowLimit limit;
  // Returns the first offset + count rows, for another Limit to finish after a merge.
  bool is_partial = false;
  // If not empty, consecutive rows that are equal in these slots count as one. Requires
  // `is_partial`.
  Slots group_keys;
};

struct FrameBound {
  enum class Kind : uint8_t {
    kUnboundedPreceding,
    kPreceding,
    kCurrentRow,
    kFollowing,
    kUnboundedFollowing,
  };

  Kind kind = Kind::kCurrentRow;
  // For kPreceding and kFollowing. In a ROWS frame, a constant row count. In a RANGE frame, the
  // boundary value, computed from the current row, that the only order key is compared with.
  Expression value;
};

struct WindowFunction {
  enum class Kind : uint8_t {
    kAggregate,
    kRowNumber,
    kRank,
    kDenseRank,
    kPercentRank,
    kCumulativeDistribution,
    kNtile,       // Arguments: bucket count.
    kLag,         // Arguments: value, distance, default; the first and last have the slot's type.
    kLead,        // As kLag.
    kFirstValue,  // Arguments: value.
    kLastValue,   // Arguments: value.
    kNthValue,    // Arguments: value, position.
  };

  Slot slot = 0;
  Kind kind = Kind::kAggregate;
  expression::AggregatePtr aggregate;  // For kAggregate.
  std::vector<Expression> arguments;
  bool is_range_frame = true;
  FrameBound start = {FrameBound::Kind::kUnboundedPreceding, nullptr};
  FrameBound end;
};

// `input` is sorted by `partition_keys`, then by `order_keys`. `slots` is what a row consists of.
struct Window {
  NodePointer input;
  Slots partition_keys;
  std::vector<SortKey> order_keys;
  Slots slots;
  std::vector<WindowFunction> functions;
};

// Returns the rows of each input in turn. All of them write the same output slots.
struct Append {
  std::vector<NodePointer> inputs;
};

// A recursive common table expression. `anchor` and `step` write `slots`. Each returned row is
// queued; `step` is started once for each queued row, with that row in `previous_slots`.
struct Recursion {
  NodePointer anchor;
  NodePointer step;
  Slots slots;
  Slots previous_slots;
  bool is_distinct = false;
};

// Starts `input` on each partition of the leaf's run in turn. A fragment has exactly one; the
// nodes above it combine the rows of those partitions.
struct EachPartition {
  NodePointer input;
};

struct PartitionLookup;

struct Route {
  enum class Kind : uint8_t {
    kAll,
    kAny,    // Only reference tables are read, so any one available partition will do.
    kFirst,  // Partition 0, which orders the writers of reference tables.
    kKeys,   // The distinct partitions of `keys`.
  };

  // Whether a call can have several targets.
  bool SpansPartitions() const { return kind == Kind::kAll || keys.size() > 1; }
  // Whether the only target is the partition of the unsharded tables, whose shard key is empty.
  bool IsUnsharded() const { return kind == Kind::kKeys && key_types.empty(); }
  static Route MakeUnsharded() { return {Kind::kKeys, std::vector<std::vector<Expression>>(1)}; }

  Kind kind = Kind::kAll;
  // Each key has one value for each of `key_types`, the types of the shard key's columns. A key
  // that no row can have may go to any partition, but a call always has at least one target.
  std::vector<std::vector<Expression>> keys;
  std::vector<DataType> key_types;
  // With kFirst: the fragment then runs in all other partitions, only for its locks.
  bool locks_all_copies = false;
  // With kFirst: it only takes shared locks, so it runs in the copy that the transaction uses for
  // those.
  bool uses_transaction_copy = false;
  // With kKeys: the fragment of a single key may run in all partitions too.
  bool can_fan_out = false;
  // Optional, with kAll. It finds the only partitions in which the fragment has rows.
  std::shared_ptr<const PartitionLookup> lookup;
};

// Reads a sorted result with several calls, each for more rows than the last, so that a consumer
// that stops early has not paid for the rest.
struct Pagination {
  Slot key = 0;  // An output that is unique, and in whose order the rows come.
  // Inputs of the fragment, which returns the first `page_size` rows after `previous_key`.
  Slot previous_key = 0;
  Slot page_size = 0;
  uint32_t first_page_size = 0;  // 0 without an estimate.
  // For the candidates of SKIP LOCKED: the rows that the statement takes. It sets the page sizes.
  std::optional<RowLimit> claim_limit = {};
};

// Runs `fragment` on the leaves, with the statement's parameters and the values of `inputs`, and
// returns `outputs` of its rows. A fragment contains no Remote and no VirtualScan.
struct Remote {
  NodePointer fragment;
  // Values that only the aggregator can compute, such as session functions and subqueries. They are
  // evaluated at each start, before `route`.
  std::vector<Computation> bindings;
  Route route;
  Slots inputs;
  Slots outputs;
  // If not empty, each stream is sorted by these keys and the streams are merged.
  std::vector<SortKey> merge_keys;
  // The planner expects few rows, so the program is a kShortRead unless it locks.
  bool is_short = false;
  std::optional<Pagination> pagination;
};

// Reads the shard keys of the rows in some ranges of a lookup index, unless there are too many.
struct PartitionLookup {
  // It can read the bindings of the Remote that it routes, and has none of its own.
  Remote entries;
  std::vector<Expression> shard_key;  // References to the outputs of `entries`.
  Slot max_entry_count = 0;           // An input: the limit of the entries from one partition.
};

struct Node {
  std::variant<Scan, VirtualScan, Values, Filter, Project, Join, Materialize, Aggregate, Sort,
               Limit, Window, Append, Recursion, EachPartition, Remote, GroupingSets, ViewScan,
               JsonTable, SortIfSmall>
      operation;
  // Nonzero if EXPLAIN ANALYZE measures the node. In a fragment, that needs
  // cluster_version::kPeakLoad.
  mutable uint32_t measurement_id = 0;
};

// What a subquery expression evaluates. It runs where the expression is evaluated: inside a
// fragment it scans the current partition.
struct Subquery {
  enum class Kind : uint8_t {
    kScalar,  // `value` of the only row, NULL without rows, error 1242 for a second row.
    kExists,  // 1 if there is a row, else 0.
    kAny,     // The three-valued OR of `value` over the rows.
  };

  Kind kind = Kind::kScalar;
  NodePointer root;
  Expression value;
  // The result can be reused while the arguments of the subquery expression are unchanged. Those
  // are references to the outer slots that `root` and `value` read.
  bool is_deterministic = true;
};

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_NODE_H_
