#include "ddl/backup/restore_report.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "ddl/definitions/table_validator.h"
#include "ddl/jobs/constraint_validation.h"
#include "io/fiber.h"

namespace twinleaf::ddl {
namespace {

using catalog::ForeignKey;
using catalog::Table;

void ReportDefects(const Table& table, const catalog::Catalog& catalog,
                   std::vector<Status>& warnings) {
  for (const Defect& defect : ListDefects(table, catalog)) {
    warnings.push_back(MakeError(GetErrorCode(defect.error), "'{}' of table '{}.{}' is invalid: {}",
                                 defect.name, table.database, table.name,
                                 GetMessage(defect.error)));
    spdlog::warn("After RESTORE: {:?}", GetMessage(warnings.back()));
  }
}

// `child` has only the constraints to test.
void ReportOrphans(const Table& child, const catalog::Catalog& catalog, const OwnedJob& job,
                   std::vector<Status>& warnings) {
  const auto messages =
      ValidateConstraints(job.resources(), catalog, child, [&] { return job.CheckInterrupt(); });
  if (!messages.ok()) {
    warnings.push_back(MakeError(errors::kNoReferencedRow,
                                 "The foreign keys of table '{}.{}' were not validated: {}",
                                 child.database, child.name, GetMessage(messages.status())));
    return;
  }
  for (const std::string& message : *messages) {
    warnings.push_back(MakeErrorFromText(errors::kNoReferencedRow, message));
  }
}

}  // namespace

std::vector<Status> ReportRestoredConstraints(const std::string& database, TableId table_id,
                                              const OwnedJob& job) {
  const StatusOr<SnapshotPointer> snapshot = job.store().GetSnapshot();
  if (!snapshot.ok()) return {snapshot.status()};
  const catalog::Catalog& catalog = *(*snapshot)->catalog;
  const catalog::TablePointer only_table = catalog.FindTable(table_id);
  const auto has_restored_parent = [&](const ForeignKey& key) {
    return only_table == nullptr ? key.parent_database == database : key.References(*only_table);
  };
  std::vector<Status> warnings;
  for (const auto& entry : catalog.tables()) {
    const Table& table = *entry.second;
    const bool is_restored = table_id == 0 ? table.database == database : table.id == table_id;
    if (!is_restored && std::ranges::none_of(table.foreign_keys, has_restored_parent)) continue;
    ReportDefects(table, catalog, warnings);
    Table child = table;
    child.checks.clear();
    std::erase_if(child.foreign_keys, [&](const ForeignKey& key) {
      return is_restored == has_restored_parent(key) || catalog.FindParent(table, key) == nullptr;
    });
    if (!child.foreign_keys.empty()) ReportOrphans(child, catalog, job, warnings);
    io::YieldFiber();
  }
  return warnings;
}

}  // namespace twinleaf::ddl
