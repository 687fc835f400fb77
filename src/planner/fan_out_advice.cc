#include "planner/fan_out_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>
#include <type_traits>
#include <variant>
#include <vector>

#include "optimizer/access_path/key_ranges.h"
#include "planner/logical_names.h"
#include "sql/formatter.h"

namespace twinleaf::planner {
namespace {

using catalog::Index;
using catalog::Table;
using sql::QuoteIdentifier;

// Returns the scan that determines the route of `fragment`, or null.
const plan::Scan* FindRoutingScan(const plan::NodePointer& fragment) {
  const auto find_scan = [](const auto& operation) -> const plan::Scan* {
    if constexpr (requires { operation.ranges; }) {
      return operation.table->IsSharded() ? &operation : nullptr;
    } else if constexpr (requires { operation.input; }) {
      return FindRoutingScan(operation.input);
    } else if constexpr (requires { operation.left; }) {
      const plan::Scan* scan = FindRoutingScan(operation.left);
      return scan != nullptr ? scan : FindRoutingScan(operation.right);
    } else {
      return nullptr;
    }
  };
  return std::visit(find_scan, fragment->operation);
}

// Returns the positions of the columns that the filter of `scan` compares with = or IN.
std::vector<uint32_t> ListComparedColumns(const plan::Scan& scan) {
  SlotSet slots;
  for (const plan::ColumnSlot& column : scan.columns) slots.insert(column.slot);
  const ExpressionList conjuncts = expression::SplitConjunction(scan.filter);
  const auto is_equality = [](const plan::IndexRange& range) {
    return !range.prefix.empty() && !range.prefix[0].matches_null;
  };
  std::vector<uint32_t> positions;
  for (const auto& [position, slot] : scan.columns) {
    if (scan.filter == nullptr || !ReadsAny(scan.filter, {slot})) continue;
    const auto ranges = optimizer::FindKeyRanges({slot}, conjuncts, slots, 0);
    if (!ranges.empty() && std::ranges::all_of(ranges, is_equality) &&
        scan.table->columns[position].type.id != TypeId::kText) {
      positions.push_back(position);
    }
  }
  return positions;
}

std::string QualifyName(const Table& table) {
  return QuoteIdentifier(table.database) + "." + QuoteIdentifier(table.name);
}

std::string FormatColumns(const Table& table, std::span<const uint32_t> positions) {
  std::vector<std::string> names(positions.size());
  std::ranges::transform(positions, names.begin(), [&](uint32_t position) {
    return QuoteIdentifier(table.columns[position].name);
  });
  return fmt::format("({})", fmt::join(names, ", "));
}

class AdviceBuilder {
 public:
  void AddCalls(const plan::NodePointer& root) {
    for (std::vector pending = {root}; !pending.empty();) {
      const plan::NodePointer node = pending.back();
      pending.pop_back();
      const auto visit = [&]<typename Operation>(const Operation& operation) {
        if constexpr (std::is_same_v<Operation, plan::Remote>) {
          if (operation.route.kind == plan::Route::Kind::kAll) AddCall(operation);
        } else if constexpr (std::is_same_v<Operation, plan::Append>) {
          pending.insert(pending.end(), operation.inputs.begin(), operation.inputs.end());
        } else if constexpr (std::is_same_v<Operation, plan::Join>) {
          pending.insert(pending.end(), {operation.left, operation.right});
        } else if constexpr (std::is_same_v<Operation, plan::Recursion>) {
          pending.insert(pending.end(), {operation.anchor, operation.step});
        } else if constexpr (requires { operation.input; }) {
          pending.push_back(operation.input);
        }
      };
      if (node != nullptr) std::visit(visit, node->operation);
    }
  }

  void AddWrite(const plan::WriteTarget& target, bool deletes_rows,
                const catalog::Catalog& catalog) {
    const Table& table = *target.table;
    if (table.is_reference) causes_.insert("Write to the reference table " + QualifyName(table));
    const auto is_assigned = [&](const std::string& column) {
      return std::ranges::count(target.assignments, table.FindColumn(column),
                                &plan::Assignment::column) != 0;
    };
    for (const auto& [child, key] : catalog.GetReferencingKeys(table)) {
      if ((!deletes_rows && std::ranges::none_of(key->parent_columns, is_assigned)) ||
          child->HasRoutedIndex(*key)) {
        continue;
      }
      const std::string name = QualifyName(*child);
      Add(fmt::format("Foreign key {} of {}", QuoteIdentifier(key->name), name),
          fmt::format("ALTER TABLE {} ADD GLOBAL INDEX {}", name,
                      FormatColumns(*child, key->columns)));
    }
  }

  FanOutAdvice GetAdvice() const {
    return {fmt::to_string(fmt::join(causes_, "; ")), fmt::to_string(fmt::join(commands_, "; "))};
  }

 private:
  void Add(const std::string& cause, const std::string& command) {
    causes_.insert(cause);
    commands_.insert(command);
  }

  void AddCall(const plan::Remote& remote) {
    const plan::Scan* scan = FindRoutingScan(remote.fragment);
    if (scan == nullptr) return;
    const Table& table = *scan->table;
    const std::string name = QualifyName(table);
    const std::vector<uint32_t> positions = ListComparedColumns(*scan);
    if (scan->lock && scan->lock->wait == plan::RowLock::Wait::kSkipLocked) {
      Add("SKIP LOCKED on " + name, "ALTER TABLE " + name + " UNSHARDED");
    } else if (!positions.empty()) {
      AddSearch(*scan, positions);
    } else if (scan->stops_early) {
      Add("LIMIT without an equality on " + name, "ALTER TABLE " + name + " UNSHARDED");
    } else {
      causes_.insert("Scan without an equality on " + name);
    }
  }

  void AddSearch(const plan::Scan& scan, const std::vector<uint32_t>& positions) {
    const Table& table = *scan.table;
    const std::string name = QualifyName(table);
    const std::string columns = FormatColumns(table, positions);
    const std::string search = fmt::format("Search of {} by {}", name, columns);
    const Index* best = nullptr;
    for (const Index& index : table.indexes) {
      if (!index.is_hidden && index.CountWholeParts() != 0 &&
          std::ranges::count(positions, index.columns[0].position) != 0 &&
          (best == nullptr || index.lookup_part_count != 0)) {
        best = &index;
      }
    }
    if (best == nullptr) {
      Add(search + " without an index",
          fmt::format("ALTER TABLE {0} ADD INDEX {1}; ANALYZE TABLE {0}", name, columns));
    } else if (best->lookup_part_count == 0 && !best->is_declared_local) {
      Add(search + " without a lookup index", "ANALYZE TABLE " + name);
    } else {
      const uint32_t position = best->columns[0].position;
      Add(search + " that no lookup index narrows",
          fmt::format("ALTER TABLE {} ADD SHARD KEY {}", name,
                      FormatColumns(table, {&position, 1})));
    }
  }

  std::set<std::string> causes_;
  std::set<std::string> commands_;
};

}  // namespace

FanOutAdvice ExplainFanOuts(const plan::Statement& statement, const catalog::Catalog& catalog) {
  AdviceBuilder builder;
  for (const plan::Subquery& subquery : statement.subqueries) builder.AddCalls(subquery.root);
  if (const auto* query = std::get_if<plan::Query>(&statement.body)) {
    builder.AddCalls(query->root);
  } else if (const auto* insert = std::get_if<plan::Insert>(&statement.body)) {
    builder.AddCalls(insert->source);
    builder.AddWrite(insert->target, insert->on_duplicate == plan::Insert::OnDuplicate::kReplace,
                     catalog);
  } else if (const auto* modify = std::get_if<plan::Modify>(&statement.body)) {
    builder.AddCalls(modify->source);
    for (const plan::WriteTarget& target : modify->targets) {
      builder.AddWrite(target, modify->is_delete, catalog);
    }
  }
  return builder.GetAdvice();
}

}  // namespace twinleaf::planner
