#include "ddl/definitions/change_builder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/cutover_steps.h"
#include "ddl/definitions/name_reservations.h"
#include "ddl/definitions/publication.h"
#include "ddl/names.h"

namespace twinleaf::ddl {

ChangeBuilder::ChangeBuilder(const CatalogSnapshot& snapshot, const SessionContext& session,
                             WallTime now, const Job* replaced_job)
    : snapshot_(snapshot),
      session_(session),
      replaced_job_(replaced_job),
      editor_(*snapshot.catalog) {
  evaluation_.time_zone = session.time_zone;
  evaluation_.statement_time = session.timestamp != WallTime() ? session.timestamp : now;
  evaluation_.strict = true;
  evaluation_.allow_zero_dates = session.allow_zero_dates;
  evaluation_.allow_zero_date_parts = session.allow_zero_date_parts;
}

void ChangeBuilder::DescribeJob(std::string_view operation, const sql::TableName& object) {
  job_.set_operation(std::string(operation));
  job_.set_database(object.database);
  job_.set_table_name(object.name);
}

StatusOr<sql::TableName> ChangeBuilder::Qualify(sql::TableName name) const {
  if (name.database.empty()) name.database = session_.database;
  if (name.database.empty()) return MakeError(errors::kNoDatabaseSelected, "No database selected");
  TL_RETURN_IF_ERROR(ValidateName(name.database, NameKind::kDatabase));
  TL_RETURN_IF_ERROR(ValidateName(name.name, NameKind::kTable));
  return name;
}

StatusOr<const catalog::Database*> ChangeBuilder::GetDatabase(std::string_view name) const {
  const catalog::Database* database = catalog().FindDatabase(name);
  if (database != nullptr && !IsInternalName(name)) return database;
  return MakeError(errors::kUnknownDatabase, "Unknown database '{}'", name);
}

bool ChangeBuilder::IsNameTaken(const sql::TableName& name) const {
  return catalog().FindTable(name.database, name.name) != nullptr ||
         catalog().FindTable(name.database, MakeInternalName(name.name)) != nullptr ||
         catalog().FindView(name.database, name.name) != nullptr;
}

Status ChangeBuilder::CheckNameIsStable(const sql::TableName& name) const {
  return CheckUnreserved(snapshot_, replaced_job_, name);
}

Status ChangeBuilder::LockTable(const catalog::Table& table) {
  job_.add_locked_table_ids(table.id);
  for (const auto& [id, other_job] : snapshot_.jobs) {
    // A queued job may be waiting for the replaced one.
    const bool has_priority = replaced_job_ != nullptr && other_job.is_queued() &&
                              (!replaced_job_->is_queued() || replaced_job_->id() < id);
    if (has_priority || &other_job == replaced_job_) continue;
    if (std::ranges::count(other_job.locked_table_ids(), table.id) != 0) {
      return MakeError(errors::kLockWaitTimeout, "Table '{}.{}' is being changed by schema job {}",
                       table.database, table.name, id);
    }
  }
  return OkStatus();
}

StatusOr<catalog::TablePointer> ChangeBuilder::LockTableIfExists(const sql::TableName& name) {
  catalog::TablePointer table = catalog().FindTable(name.database, name.name);
  if (table != nullptr) TL_RETURN_IF_ERROR(LockTable(*table));
  return table;
}

StatusOr<catalog::TablePointer> ChangeBuilder::LockExistingTable(const sql::TableName& name) {
  TL_ASSIGN_OR_RETURN(const sql::TableName qualified, Qualify(name));
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, LockTableIfExists(qualified));
  if (table != nullptr) return table;
  if (IsNameTaken(qualified)) return MakeWrongKindError(qualified, "BASE TABLE");
  return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", qualified.database,
                   qualified.name);
}

Status ChangeBuilder::FinishJob() {
  TL_ASSIGN_OR_RETURN(const Publication publication, Publication::FromJob(catalog(), job_));
  if (!accepts_defects_) TL_RETURN_IF_ERROR(publication.Validate());
  publication.AddChildVersions(job_);
  TL_RETURN_IF_ERROR(MarkCutovers(catalog(), job_));
  for (const Step& step : job_.steps()) {
    for (const TableChange& change : step.tables()) {
      const catalog::TablePointer table = change.has_new_parent()
                                              ? publication.FindTable(change.table_id())
                                              : catalog().FindTable(change.table_id());
      if (table == nullptr || std::ranges::count(job_.locked_table_ids(), table->id) != 0) continue;
      TL_RETURN_IF_ERROR(LockTable(*table));
    }
  }
  return ReserveNames(snapshot_, publication, replaced_job_, job_);
}

void ChangeBuilder::AddParentVersions(const catalog::Table& child, Step& step) const {
  for (const catalog::ForeignKey& key : child.foreign_keys) {
    const catalog::TablePointer parent = catalog().FindTable(key.parent_database, key.parent_table);
    if (parent != nullptr) AddVersionChange(parent->id, step);
  }
}

Status ChangeBuilder::ReportProblem(Status problem, bool is_tolerated) {
  if (!is_tolerated) return problem;
  result_.notes.push_back(std::move(problem));
  return OkStatus();
}

Status MakeTableExistsError(const sql::TableName& name) {
  return MakeError({1050, "42S01"}, "Table '{}' already exists", name.name);
}

Status MakeWrongKindError(const sql::TableName& name, std::string_view expected_kind) {
  return MakeError({1347, "HY000"}, "'{}.{}' is not {}", name.database, name.name, expected_kind);
}

}  // namespace twinleaf::ddl
