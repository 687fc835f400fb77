#include "ddl/switch_completer.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/errors.h"
#include "ddl/parallel.h"
#include "ddl/row_task.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;
using catalog::PendingSwitch;

constexpr Duration kPollPeriod = 2ms;
// The fence may be waiting for the caller's own transaction.
constexpr Duration kSwitchTimeout = 2s;

// Returns the ids of `tables`, and of those in which their foreign keys can make a writer lock
// rows.
std::set<TableId> FindLockedTables(const catalog::Catalog& catalog,
                                   std::span<const catalog::TablePointer> tables) {
  std::set<TableId> ids;
  std::set<TableId> parent_ids;
  for (std::vector pending(tables.begin(), tables.end()); !pending.empty();) {
    const catalog::TablePointer table = pending.back();
    pending.pop_back();
    if (!ids.insert(table->id).second) continue;
    for (const auto& [child, key] : catalog.GetReferencingKeys(*table)) pending.push_back(child);
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      const catalog::TablePointer parent = catalog.FindTable(key.parent_database, key.parent_table);
      if (parent != nullptr) parent_ids.insert(parent->id);
    }
  }
  ids.merge(parent_ids);
  return ids;
}

}  // namespace

Status SwitchCompleter::CompleteSwitches(const catalog::Catalog& catalog,
                                         std::span<const catalog::TablePointer> tables,
                                         bool is_insertion) {
  if (settled_version_ == catalog.version()) return OkStatus();
  if (std::ranges::all_of(catalog.tables(), [](const auto& entry) {
        return entry.second->pending_switch == PendingSwitch::kNone;
      })) {
    settled_version_ = catalog.version();
    attempts_.clear();
    return OkStatus();
  }
  for (const TableId id : FindLockedTables(catalog, tables)) {
    const catalog::TablePointer table = catalog.FindTable(id);
    if (table->pending_switch == PendingSwitch::kPrimaryKey ||
        (table->pending_switch == PendingSwitch::kSequence && is_insertion &&
         std::ranges::count(tables, id, &catalog::Table::id) != 0)) {
      TL_RETURN_IF_ERROR(WaitForSwitch(table));
    }
  }
  return OkStatus();
}

Status SwitchCompleter::WaitForSwitch(const catalog::TablePointer& table) {
  std::shared_ptr<Attempt> attempt = attempts_[table->id];
  if (attempt == nullptr || attempt->version != table->version ||
      (attempt->result && !attempt->result->ok())) {
    attempt = attempts_[table->id] = std::make_shared<Attempt>(Attempt{table->version});
    fibers_.Start([this, table, attempt] { attempt->result = RunSwitch(table); });
  }
  for (Duration elapsed{}; !attempt->result && elapsed < kSwitchTimeout; elapsed += kPollPeriod) {
    io::SleepFiber(kPollPeriod);
  }
  Status status = attempt->result.value_or(
      MakeError(errors::kRetryable, "transactions with the previous definition are still open"));
  if (!IsTransient(status) || HasErrorCode(status, errors::kStaleSchema)) return status;
  return MakeError(errors::kRetryable,
                   "ALTER TABLE '{}' has not finished: {}; try restarting transaction", table->name,
                   GetMessage(status));
}

Status SwitchCompleter::RunSwitch(const catalog::TablePointer& table) {
  access::DataClient& client = *resources_.data_client;
  TL_RETURN_IF_ERROR(store_.WaitForDistribution());
  TL_RETURN_IF_ERROR(client.FenceTable({table->id, table->version}, {}));
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  for (const auto& [id, job] : snapshot->jobs) {
    if (HasEnded(job) || job.table_id() != table->id) continue;
    for (const RowTask& task : job.steps(0).tasks()) {
      if (task.kind() != RowTask::RESTART_SEQUENCE) continue;
      Cursor cursor;
      TL_RETURN_IF_ERROR(RunTaskBatch(resources_, *client.CreateSession(), *snapshot->catalog,
                                      snapshot->catalog->FindTable(table->id), task, cursor));
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::ddl
