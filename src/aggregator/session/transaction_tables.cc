#include "aggregator/session/transaction_tables.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <optional>

#include "aggregator/statements/statement_cache.h"
#include "base/errors.h"
#include "ddl/definitions/cutover_steps.h"
#include "ddl/definitions/transition.h"
#include "ddl/jobs/cutover_completer.h"
#include "execution/write/write_graph.h"

namespace twinleaf::aggregator {
namespace {

using catalog::Table;

bool HaveSameName(const Table& left, const Table& right) {
  return left.name == right.name && left.database == right.database;
}

bool HaveSameColumnOrder(const Table& earlier, const Table& later) {
  std::vector<uint32_t> positions;
  for (const catalog::Column& column : earlier.columns) {
    if (column.is_hidden) continue;
    std::optional<uint32_t> position = later.FindColumn(column.name);
    if (!position) position = later.FindColumnById(column.id);
    if (position && !later.columns[*position].is_hidden) positions.push_back(*position);
  }
  return std::ranges::is_sorted(positions);
}

bool AreCompatible(const Table& earlier, const Table& later) {
  if (&earlier == &later) return true;
  if (!HaveSameName(earlier, later)) return earlier.id != later.id;
  return ddl::HaveSameRows(earlier, later) && HaveSameColumnOrder(earlier, later) &&
         !ddl::HasReassignedColumnName(earlier, later);
}

size_t HashView(const planner::TableUse& use, const catalog::Catalog& catalog) {
  const catalog::View* view = catalog.FindView(use.database, use.name);
  return view == nullptr
             ? 0
             : absl::HashOf(view->query.text(), view->default_database, view->column_names);
}

// Returns the tables whose rows a foreign key action of `plan` can change.
std::vector<catalog::TablePointer> FindCascadeTargets(const ExecutablePlan& plan,
                                                      const catalog::Catalog& catalog) {
  std::vector<catalog::TablePointer> targets;
  const auto add_children = [&](const Table& parent) {
    for (const auto& [child, key] : catalog.GetReferencingKeys(parent)) {
      if ((execution::IsCascading(key->on_delete) || execution::IsCascading(key->on_update)) &&
          std::ranges::count(targets, child) == 0) {
        targets.push_back(child);
      }
    }
  };
  for (const planner::TableUse& use : plan.table_uses) {
    if (use.operation != planner::TableOperation::kUpdate &&
        use.operation != planner::TableOperation::kDelete) {
      continue;
    }
    for (const catalog::TablePointer& table : plan.tables) {
      if (table->name == use.name) add_children(*table);
    }
  }
  for (size_t visited_count = 0; visited_count < targets.size();) {
    add_children(*targets[visited_count++]);
  }
  return targets;
}

// Returns whether the default and the ON UPDATE value of `earlier` are valid for `later`.
bool CanKeepDefault(const catalog::Column& earlier, const catalog::Column& later) {
  if (earlier.is_hidden || later.is_hidden || earlier.IsGenerated() || later.IsGenerated() ||
      earlier.sequence_id != 0 || later.sequence_id != 0 ||
      (!earlier.default_expression && !earlier.type.nullable)) {
    return false;
  }
  std::vector<ddl::RowCondition> conditions;
  return ddl::CanChangeInPlace(earlier.name, earlier.type, later.type, conditions) &&
         conditions.empty();
}

// Returns whether `later` has each column of `earlier` that `expression` can name.
bool HasReferencedColumns(std::string_view expression, const Table& earlier, const Table& later) {
  return expression.find('`') == std::string_view::npos ||
         std::ranges::all_of(earlier.columns, [&](const catalog::Column& column) {
           return column.is_hidden || later.FindColumn(column.name).has_value();
         });
}

// Returns `later` with the defaults of `earlier`, or null if that changes nothing.
catalog::TablePointer CopyWithDefaults(const Table& earlier, const Table& later) {
  // A default can read only the columns before it, and Check() ends such a transaction.
  if (!HaveSameColumnOrder(earlier, later)) return nullptr;
  std::shared_ptr<Table> copy;
  for (const catalog::Column& column : earlier.columns) {
    const std::optional<uint32_t> position = later.FindColumnById(column.id);
    if (!position) continue;
    const catalog::Column& changed = later.columns[*position];
    if ((column.default_expression == changed.default_expression &&
         column.on_update_expression == changed.on_update_expression) ||
        !CanKeepDefault(column, changed) ||
        !HasReferencedColumns(column.default_expression.value_or(""), earlier, later)) {
      continue;
    }
    if (copy == nullptr) copy = std::make_shared<Table>(later);
    copy->columns[*position].default_expression = column.default_expression;
    copy->columns[*position].on_update_expression = column.on_update_expression;
  }
  return copy;
}

Status MakeChangeError(ErrorCode code, const Table& table) {
  return MakeError(code,
                   "Table definition has changed: '{}.{}' was renamed, dropped or truncated, or "
                   "its columns were reordered, after this transaction had used it; try restarting "
                   "transaction",
                   table.database, table.name);
}

}  // namespace

bool LocksRows(const ExecutablePlan& plan) { return !plan.is_query || plan.has_locking_read; }

Status CheckCutovers(const ExecutablePlan& plan, const catalog::Catalog& catalog,
                     const TransactionTables* used_tables, ddl::CutoverCompleter& cutovers) {
  const auto has_written_older_version = [used_tables](access::TableVersion version) {
    return used_tables != nullptr && used_tables->HasWrittenOlderVersion(version);
  };
  return cutovers.CheckCutoverSteps(
      catalog,
      {plan.tables, plan.view_uses, LocksRows(plan),
       used_tables != nullptr && used_tables->may_hold_row_locks(), has_written_older_version});
}

void TransactionTables::RecordAttempt(const ExecutablePlan& plan) {
  may_hold_row_locks_ |= LocksRows(plan) && !plan.tables.empty();
}

void TransactionTables::Add(const ExecutablePlan& plan, const catalog::Catalog& catalog) {
  const auto add_table = [&](const catalog::TablePointer& table) {
    const auto entry = std::ranges::find(entries_, table, &Entry::table);
    if (entry == entries_.end()) {
      entries_.push_back({table, LocksRows(plan)});
    } else {
      entry->is_written |= LocksRows(plan);
    }
  };
  std::ranges::for_each(plan.tables, add_table);
  std::ranges::for_each(FindCascadeTargets(plan, catalog), add_table);
  for (const planner::TableUse& use : plan.view_uses) {
    view_hashes_[{use.database, use.name}] = HashView(use, catalog);
  }
}

Status TransactionTables::Check(const ExecutablePlan& plan, const catalog::Catalog& catalog) const {
  // The RENAME of a written table may have replaced those of `plan` too.
  for (const auto& [earlier, is_written] : entries_) {
    if (!is_written || plan.tables.empty()) continue;
    const auto later = catalog.tables().find(earlier->id);
    if (later != catalog.tables().end() && !HaveSameName(*earlier, *later->second)) {
      return MakeChangeError(errors::kRetryable, *earlier);
    }
  }
  const ErrorCode code = LocksRows(plan) ? errors::kRetryable : errors::kTableDefinitionChanged;
  for (const catalog::TablePointer& later : plan.tables) {
    if (plan.is_query && snapshot_next_id_ && later->GetPrimaryIndex().id >= *snapshot_next_id_) {
      return MakeError(errors::kTableDefinitionChanged,
                       "Table definition has changed, please retry transaction");
    }
    for (const Entry& entry : entries_) {
      if (AreCompatible(*entry.table, *later)) continue;
      return MakeChangeError(entry.is_written ? errors::kRetryable : code, *entry.table);
    }
  }
  for (const planner::TableUse& use : plan.view_uses) {
    const auto recorded = view_hashes_.find({use.database, use.name});
    if (recorded == view_hashes_.end() || recorded->second == HashView(use, catalog)) continue;
    return MakeError(code,
                     "View '{}.{}' was replaced after this transaction had used it; try restarting "
                     "transaction",
                     use.database, use.name);
  }
  return OkStatus();
}

Status TransactionTables::CheckWrittenTables(const catalog::Catalog& catalog) const {
  for (const auto& [earlier, is_written] : entries_) {
    if (!is_written) continue;
    const auto later = catalog.tables().find(earlier->id);
    if (later == catalog.tables().end() || !AreCompatible(*earlier, *later->second)) {
      return MakeChangeError(errors::kRetryable, *earlier);
    }
  }
  return OkStatus();
}

bool TransactionTables::HasWrittenOlderVersion(access::TableVersion version) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.is_written && entry.table->id == version.table_id &&
           entry.table->version < version.version;
  });
}

const catalog::Catalog& TransactionTables::RestoreDefaults(const catalog::Catalog& catalog) {
  // Temporary tables change without a new version.
  if (std::exchange(compared_version_, catalog.version()) != catalog.version() ||
      (private_catalog_ && private_catalog_->temporary_tables() != catalog.temporary_tables())) {
    private_catalog_.reset();
    // The earliest entry of a table is applied last.
    for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
      const catalog::TablePointer later = catalog.FindTable(entry->table->id);
      if (!entry->is_written || later == nullptr || later == entry->table) continue;
      const catalog::TablePointer copy = CopyWithDefaults(*entry->table, *later);
      if (copy == nullptr) continue;
      if (!private_catalog_) private_catalog_ = std::make_unique<catalog::Catalog>(catalog);
      private_catalog_->ReplaceTable(copy);
    }
  }
  return private_catalog_ ? *private_catalog_ : catalog;
}

}  // namespace twinleaf::aggregator
