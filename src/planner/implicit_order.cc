#include "planner/implicit_order.h"

#include <algorithm>
#include <iterator>
#include <type_traits>
#include <utility>
#include <vector>

#include "logical/traversal.h"
#include "optimizer/access_path/access_path.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {
namespace {

// A full-text search has the order of its relevance.
bool HasFulltextMatch(const LogicalQuery& query) {
  bool has_match = false;
  VisitAllNodes(query, [&](const expression::Expression& node) {
    has_match |= node.IsCall(expression::FunctionId::kFulltextMatch);
  });
  return has_match;
}

bool CanBeReordered(const LogicalQuery& query, const LogicalStatement& statement) {
  return !HasFulltextMatch(query) && query.order.empty() && query.windows.empty() &&
         !query.rollup && !query.from.HasOrderedSource() && statement.volatile_call_count == 0 &&
         !statement.assigns_variables;
}

// Finds the order that a plan would have in a single partition.
class OrderFinder {
 public:
  const std::vector<plan::SortKey>& keys() const { return keys_; }
  bool spans_partitions() const { return spans_partitions_; }

  // Returns false if the order of `node` is not completely known, so that no key may follow.
  bool AddKeys(const plan::NodePointer& node) {
    return std::visit([this](const auto& operation) { return AddOperationKeys(operation); },
                      node->operation);
  }

 private:
  bool AddOperationKeys(const plan::Scan& scan) {
    const catalog::Table& table = *scan.table;
    if (!table.indexes[scan.index].IsSearchable()) return false;
    // The entries of a global index lack columns, which the fetched rows then supply.
    const Slot first_slot = scan.columns[0].slot - scan.columns[0].column;
    for (const uint32_t position : {scan.index, 0U}) {
      for (const catalog::IndexColumn& column : table.indexes[position].columns) {
        const Slot slot = first_slot + column.position;
        if (column.prefix_length == 0 &&
            std::ranges::count(keys_, slot, &plan::SortKey::slot) == 0) {
          keys_.push_back({slot, column.is_descending});
        }
      }
    }
    return true;
  }

  bool AddOperationKeys(const plan::Remote& remote) {
    spans_partitions_ |= remote.route.SpansPartitions();
    return AddKeys(remote.fragment);
  }

  bool AddOperationKeys(const plan::Join& join) {
    const bool multiplies_rows =
        join.kind == plan::Join::Kind::kInner || join.kind == plan::Join::Kind::kLeftOuter;
    return AddKeys(join.left) && (!multiplies_rows || AddKeys(join.right));
  }

  template <typename Operation>
  bool AddOperationKeys(const Operation& operation) {
    if constexpr (std::is_same_v<Operation, plan::Materialize>) {
      return !operation.is_shared && AddKeys(operation.input);
    } else if constexpr (std::is_same_v<Operation, plan::Filter> ||
                         std::is_same_v<Operation, plan::Project> ||
                         std::is_same_v<Operation, plan::Limit> ||
                         std::is_same_v<Operation, plan::EachPartition>) {
      return AddKeys(operation.input);
    } else if constexpr (std::is_same_v<Operation, plan::Aggregate>) {
      // The distinct values of IN (query) leave the order to the next table.
      spans_partitions_ = true;
      return operation.aggregates.empty();
    } else {
      return false;
    }
  }

  std::vector<plan::SortKey> keys_;
  bool spans_partitions_ = false;
};

// Returns the keys of GROUP BY or DISTINCT if they are columns. MySQL has their order if an index
// has it.
std::vector<plan::SortKey> FindGroupOrder(const LogicalQuery& query) {
  ExpressionList values = query.group_keys;
  if (query.is_distinct) {
    values.clear();
    for (const Output& output : query.outputs) values.push_back(output.value);
  }
  std::vector<plan::SortKey> keys;
  for (const Expression& value : values) {
    const auto has_indexed_column = [&](const SourcePointer& source) {
      return std::ranges::any_of(source->usable_indexes, [&](uint32_t position) {
        return std::ranges::count(optimizer::GetOrderedKeySlots(*source, position),
                                  value->index()) != 0;
      });
    };
    if (!IsColumn(value) || std::ranges::none_of(query.from.sources, has_indexed_column)) break;
    keys.push_back({value->index()});
  }
  return keys;
}

// Appends to `slots` the keys of the indexes by which `group` reads its tables.
void CollectScannedKeys(const JoinGroup& group, plan::Slots& slots) {
  for (const SourcePointer& source : group.sources) {
    if (source->kind == Source::Kind::kOuterJoin) CollectScannedKeys(source->group, slots);
    if (source->kind != Source::Kind::kTable) continue;
    ExpressionList conditions = group.conditions;
    std::erase_if(conditions, [&](const Expression& condition) {
      return condition->HasAny(expression::kUsesSubqueries) ||
             !Subtract(GetSlots(condition), source->slots).empty();
    });
    for (const uint32_t index : {optimizer::ChooseAccessPath(*source, conditions, {}).index, 0U}) {
      for (const catalog::IndexColumn& column : source->table->indexes[index].columns) {
        const Slot slot = source->first_slot + column.position;
        if (std::ranges::count(slots, slot) == 0) slots.push_back(slot);
      }
    }
  }
}

}  // namespace

void OrderAllRows(LogicalQuery& query, const LogicalStatement& statement) {
  if (!query.order.empty() || query.is_grouped || query.is_distinct || !query.windows.empty() ||
      query.from.HasOrderedSource() || HasFulltextMatch(query)) {
    return;
  }
  plan::Slots slots;
  CollectScannedKeys(query.from, slots);
  for (const Slot slot : slots) query.order.push_back({statement.slots.MakeReference(slot)});
  if (query.from.sources.size() != 1) return;
  const Source& source = *query.from.sources[0];
  if (source.kind == Source::Kind::kDerived) OrderAllRows(*source.query, statement);
  if (source.kind != Source::Kind::kAppend) return;
  for (const Branch& branch : source.branches) OrderAllRows(*branch.query, statement);
}

void OrderLimitedRows(LogicalQuery& query, const LogicalStatement& statement) {
  if (!query.limit || query.is_grouped || query.is_distinct || query.from.sources.size() != 1 ||
      statement.default_lock || !CanBeReordered(query, statement)) {
    return;
  }
  const Source& source = *query.from.sources[0];
  if (source.kind != Source::Kind::kTable || source.lock) return;
  const optimizer::AccessPath path = optimizer::ChooseAccessPath(source, query.from.conditions, {});
  const catalog::Index& index = source.table->indexes[path.index];
  if (!path.route.SpansPartitions() || index.is_global ||
      index.CountWholeParts() != index.columns.size() ||
      std::ranges::any_of(index.columns, &catalog::IndexColumn::is_descending)) {
    return;
  }
  SlotSet slots;
  for (const Slot slot : optimizer::GetOrderedKeySlots(source, path.index)) {
    if (slots.insert(slot).second) query.order.push_back({statement.slots.MakeReference(slot)});
  }
}

void OrderNestedLimitedRows(const LogicalQuery& root, const LogicalStatement& statement) {
  std::vector<LogicalQuery*> blocks = ListNestedBlocks(root);
  for (const logical::LogicalSubquery& subquery : statement.subqueries) {
    if (subquery.kind != plan::Subquery::Kind::kExists) blocks.push_back(subquery.query.get());
    std::ranges::copy(ListNestedBlocks(*subquery.query), std::back_inserter(blocks));
  }
  for (LogicalQuery* const block : blocks) OrderLimitedRows(*block, statement);
}

plan::NodePointer OrderSmallResult(const LogicalQuery& query, plan::NodePointer root,
                                   const LogicalStatement& statement) {
  if (!CanBeReordered(query, statement)) return root;
  std::vector<plan::SortKey> keys;
  if (query.is_grouped || query.is_distinct) {
    keys = FindGroupOrder(query);
  } else {
    OrderFinder finder;
    finder.AddKeys(root);
    if (finder.spans_partitions()) keys = finder.keys();
  }
  return keys.empty() ? root : MakeNode(plan::SortIfSmall{std::move(root), std::move(keys)});
}

}  // namespace twinleaf::planner
