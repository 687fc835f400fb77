#include "binder/locking_clause.h"

#include <algorithm>
#include <set>

#include "base/errors.h"

namespace twinleaf::binder {
namespace {

// Where a group of tables is, relative to the query block that has the locking clause.
struct LockContext {
  bool is_in_derived_table = false;
  std::vector<catalog::TablePointer> locked_tables;  // Those that the enclosing blocks lock.
  bool is_nullable = false;                          // On the inner side of an outer join.
};

// Returns whether skipping an input row of `query`, which is in a derived table, only removes the
// result rows that are made of it, and leaves a LIMIT to select the next candidate. A LIMIT
// is only a filter if the same table is locked outside.
bool CanSkipInputRows(const LogicalQuery& query, const LockContext& context) {
  const auto is_locked_outside = [&](const SourcePointer& source) {
    return std::ranges::count(context.locked_tables, source->table) > 0;
  };
  return !context.is_nullable && !query.is_grouped && !query.is_distinct && query.windows.empty() &&
         !(query.limit && std::ranges::any_of(query.from.sources, is_locked_outside));
}

// Locks the tables in `group` that `names` lists, or all if it is empty, and returns the
// names that were found.
std::set<std::string> LockTables(JoinGroup& group, const std::vector<std::string>& names,
                                 plan::RowLock lock, LockContext context = {}) {
  std::set<std::string> found_names;
  for (const SourcePointer& source : group.sources) {
    if (source->table != nullptr && names.empty()) context.locked_tables.push_back(source->table);
  }
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    LockContext outer_join = context;
    outer_join.is_nullable = true;
    const bool is_in_named_table = std::ranges::count(names, source->merged_alias) > 0;
    found_names.merge(LockTables(
        source->group, is_in_named_table ? std::vector<std::string>() : names, lock, outer_join));
    const bool is_named =
        source->merged_alias.empty() && std::ranges::count(names, source->alias) > 0;
    if (!names.empty() && !is_named && !is_in_named_table) continue;
    if (is_named) found_names.insert(source->alias);
    if (is_in_named_table) found_names.insert(source->merged_alias);
    const bool skips_rows = lock.wait == plan::RowLock::Wait::kSkipLocked;
    if (skips_rows && source->is_merged && context.is_nullable) continue;
    // The clause of an inner query stays in force.
    if (!source->lock) source->lock = lock;
    if (lock.mode == access::LockMode::kExclusive) source->lock->mode = lock.mode;
    // A parenthesized query or a set operation has no alias. OF always locks what it names.
    LockContext inner = context;
    inner.is_in_derived_table |= !source->alias.empty() && names.empty();
    const auto lock_query = [&](LogicalQuery& query) {
      if (!skips_rows || !inner.is_in_derived_table ||
          (source->steps.empty() && CanSkipInputRows(query, inner))) {
        LockTables(query.from, {}, lock, inner);
      }
    };
    if (source->query != nullptr) lock_query(*source->query);
    for (const Branch& branch : source->branches) lock_query(*branch.query);
  }
  return found_names;
}

}  // namespace

Status ApplyLocking(const sql::LockingClause& locking, LogicalQuery& query, BindingState& state) {
  if (locking.mode == sql::LockingClause::Mode::kNone) return OkStatus();
  state.properties.has_locking_read = true;
  state.properties.has_exclusive_read |= locking.mode != sql::LockingClause::Mode::kShare;
  const plan::RowLock lock{locking.mode == sql::LockingClause::Mode::kShare
                               ? access::LockMode::kShared
                               : access::LockMode::kExclusive,
                           static_cast<plan::RowLock::Wait>(locking.wait)};
  if (LockTables(query.from, locking.tables, lock).size() < locking.tables.size()) {
    return MakeError(errors::kUnknownLockTable, "Unresolved table name in locking clause");
  }
  if (locking.mode == sql::LockingClause::Mode::kShare) return OkStatus();
  for (const auto& [alias, name] : state.block_tables) {
    if (locking.tables.empty() || std::ranges::count(locking.tables, alias) > 0) {
      state.view == nullptr ? state.RecordTableUse(name, TableOperation::kLock, alias)
                            : state.RecordDefinerUse(name, TableOperation::kLock);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::binder
