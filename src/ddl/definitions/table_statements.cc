// CREATE, DROP, TRUNCATE and RENAME, each of which publishes its result in one step.

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/generated_columns.h"
#include "ddl/definitions/lookup_indexes.h"
#include "ddl/definitions/materialized_views.h"
#include "ddl/definitions/publication.h"
#include "ddl/definitions/sequence_mode.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/definitions/ttl_definition.h"
#include "types/utf8.h"

namespace twinleaf::ddl {
namespace {

using catalog::Table;
using catalog::TablePointer;

// Generated names of constraints, such as orders_ibfk_1, follow the name of their table.
void SetTableName(const sql::TableName& name, Table& table) {
  const auto rename = [&](std::string& constraint_name, std::string_view infix) {
    if (constraint_name.starts_with(fmt::format("{}_{}_", table.name, infix))) {
      constraint_name.replace(0, table.name.size(), name.name);
    }
  };
  for (catalog::ForeignKey& key : table.foreign_keys) rename(key.name, "ibfk");
  for (catalog::CheckConstraint& check : table.checks) rename(check.name, "chk");
  table.database = name.database;
  table.name = name.name;
}

StatusOr<Table> BuildTable(const sql::CreateTable& statement, const sql::TableName& name,
                           const catalog::Database& database, ChangeBuilder& builder) {
  Table table{
      .database = name.database,
      .name = name.name,
      .is_reference = statement.is_reference,
      .auto_increment_start = std::max<uint64_t>(statement.options.auto_increment.value_or(1), 1),
      .comment = statement.options.comment.value_or(""),
      .is_temporary = statement.is_temporary};
  SetRowFormat(statement.options, table, builder);
  TL_ASSIGN_OR_RETURN(table.collation,
                      ResolveCollationName(statement.options.text, database.collation));
  const std::vector<sql::ColumnDefinition>& columns = statement.elements.columns;
  for (const sql::ColumnDefinition& column : columns) {
    TL_RETURN_IF_ERROR(InsertColumn(column, table.columns.size(), table, builder));
  }
  TL_RETURN_IF_ERROR(SetShardKey(statement.shard_key, statement.options, table));
  TL_RETURN_IF_ERROR(SetTtl(statement.options, nullptr, table, builder));
  TL_RETURN_IF_ERROR(SetSequenceMode(statement.options, nullptr, table, builder));
  TL_RETURN_IF_ERROR(AddConstraints(statement.elements, table, builder));
  for (size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].is_nullable == true && !columns[i].is_auto_increment &&
        !table.columns[i].type.nullable) {
      return MakeError(
          errors::kNullablePrimaryKey,
          "All parts of a PRIMARY KEY must be NOT NULL; if you need NULL in a key, use "
          "UNIQUE instead");
    }
  }
  ChoosePrimaryIndex(table, builder);
  NormalizeIndexes(table);
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    RequestLookupIndex(key, builder.catalog(), table);
  }
  AddLookupIndexes(nullptr, table, builder);
  MarkGeneratedValuesCurrent(builder.session().active_version, table);
  return table;
}

StatusOr<Table> CopyTable(const sql::TableName& source_name, const sql::TableName& name,
                          ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const TablePointer source, builder.LockExistingTable(source_name));
  Table table = *source;
  table.foreign_keys.clear();
  table.materialized_views.clear();
  RemoveLookupIndexes(table);
  for (catalog::Index& index : table.indexes) index.lookup_part_count = 0;
  for (catalog::Column& column : table.columns) {
    column.type.collation = GetCurrentVersion(column.type.collation);
  }
  table.auto_increment_start = 1;
  SetTableName(name, table);
  // In MySQL, the name of a check is unique in its database. The numbers follow the former names.
  std::ranges::sort(table.checks, {},
                    [](const catalog::CheckConstraint& check) { return ToLowerAscii(check.name); });
  for (size_t i = 0; i < table.checks.size(); ++i)
    table.checks[i].name = fmt::format("{}_chk_{}", name.name, i + 1);
  ReplaceStorage(table, builder);
  MarkGeneratedValuesCurrent(builder.session().active_version, table);
  return table;
}

// Applies renames in order to copies of the affected tables and views.
class Renamer {
 public:
  // `publication` is the result of the earlier steps of the job.
  Renamer(ChangeBuilder& builder, const Publication& publication)
      : builder_(builder), step_(*builder.job().add_steps()), entries_(builder.catalog()) {
    for (const auto& [id, table] : builder.catalog().tables())
      tables_[id] = publication.FindTable(id);
    for (const auto& [database_name, database] : builder.catalog().databases()) {
      for (const auto& [name, view] : database.views) views_[{database_name, name}] = &view;
    }
  }

  Status Rename(const sql::TableName& from, const sql::TableName& to) {
    TL_RETURN_IF_ERROR(builder_.GetDatabase(to.database).status());
    for (const sql::TableName* name : {&from, &to}) {
      TL_RETURN_IF_ERROR(builder_.CheckNameIsStable(*name));
    }
    const TablePointer table = FindTable(from);
    const auto view = views_.find({from.database, from.name});
    if (table == nullptr && view == views_.end()) {
      return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", from.database,
                       from.name);
    }
    if (FindTable(to) != nullptr || views_.contains({to.database, to.name})) {
      return MakeTableExistsError(to);
    }
    if (table != nullptr) return RenameTable(*table, to);
    TL_RETURN_IF_ERROR(RefuseMaterializedView({view->second->database, view->second->name},
                                              "RENAME TABLE", builder_));
    catalog::View renamed = *view->second;
    if (to.database != renamed.database) AddOmittedSources(renamed);
    renamed.database = to.database;
    renamed.name = to.name;
    entries_.DeleteView(from.database, from.name);
    entries_.PutView(renamed);
    RaiseViewBarrier(from, builder_, step_);
    views_[{to.database, to.name}] = view->second;
    views_.erase(view);
    return OkStatus();
  }

  void FinishStep() {
    AddEntries(entries_, step_);
    for (const TableId id : changed_ids_) AddDefinition(*tables_[id], step_);
  }

 private:
  TablePointer FindTable(const sql::TableName& name) const {
    for (const auto& [id, table] : tables_) {
      if (table->database == name.database && table->name == name.name) return table;
    }
    return nullptr;
  }

  // A restored view has no sources in its own database, and one from before release 0.3.0 has none
  // at all. Their exemption from the definer's privileges must not move to another database.
  void AddOmittedSources(catalog::View& view) const {
    const SessionContext& session = builder_.session();
    view.is_restored = false;
    if (view.creator_name.empty()) {
      view.creator_name = session.account_name;
      view.creator_host = session.account_host;
    }
    const auto plan = PlanView(view, builder_.catalog(), session.find_virtual_table);
    if (plan.ok()) {
      view.sources.clear();
      for (const auto& use : plan->table_uses) view.sources.emplace_back(use.database, use.name);
    } else if (std::ranges::none_of(view.sources, [&](const auto& source) {
                 return source.first == view.database;
               })) {
      view.sources.emplace_back(view.database, "*");  // It can become valid again.
    }
  }

  Status RenameTable(const Table& old_table, const sql::TableName& to) {
    for (const catalog::MaterializedView& view : old_table.materialized_views) {
      auto entry = views_.extract({old_table.database, view.name});
      entry.key().first = to.database;
      if (FindTable({to.database, view.name}) != nullptr || view.name == to.name ||
          !views_.insert(std::move(entry)).inserted) {
        return MakeTableExistsError({to.database, view.name});
      }
    }
    const auto references_old_table = [&](const catalog::ForeignKey& key) {
      return key.References(old_table);
    };
    for (auto& [id, table] : tables_) {
      if (id != old_table.id && std::ranges::none_of(table->foreign_keys, references_old_table)) {
        continue;
      }
      TL_RETURN_IF_ERROR(builder_.LockTable(*table));
      auto changed = std::make_shared<Table>(*table);
      if (id == old_table.id) SetTableName(to, *changed);
      for (catalog::MaterializedView& view : changed->materialized_views) {
        // As in AddOmittedSources().
        if (changed->database == table->database) continue;
        view.is_restored = false;
        if (!view.creator_name.empty()) continue;
        view.creator_name = builder_.session().account_name;
        view.creator_host = builder_.session().account_host;
      }
      for (catalog::ForeignKey& key : changed->foreign_keys) {
        if (!references_old_table(key)) continue;
        key.parent_database = to.database;
        key.parent_table = to.name;
      }
      table = std::move(changed);
      changed_ids_.insert(id);
    }
    return OkStatus();
  }

  ChangeBuilder& builder_;
  Step& step_;
  catalog::CatalogEditor entries_;
  std::map<TableId, TablePointer> tables_;
  std::map<std::pair<std::string, std::string>, const catalog::View*> views_;
  std::set<TableId> changed_ids_;
};

}  // namespace

Status CheckDroppedParents(const Step& step, const ChangeBuilder& builder) {
  if (!builder.session().foreign_key_checks) return OkStatus();
  std::set<TableId> dropped_ids;
  for (const TableChange& change : step.tables()) {
    if (change.is_dropped()) dropped_ids.insert(change.table_id());
  }
  for (const TableId id : dropped_ids) {
    const TablePointer parent = builder.catalog().FindTable(id);
    for (const auto& [child, key] : builder.catalog().GetReferencingKeys(*parent)) {
      if (dropped_ids.contains(child->id)) continue;
      return MakeError(errors::kDroppedParent,
                       "Cannot drop table '{}' referenced by a foreign key constraint '{}' on "
                       "table '{}'.",
                       parent->name, key->name, child->name);
    }
  }
  return OkStatus();
}

Status PlanChange(const sql::CreateTable& statement, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const sql::TableName name, builder.Qualify(statement.table));
  builder.DescribeJob("CREATE TABLE", name);
  TL_ASSIGN_OR_RETURN(const catalog::Database* database, builder.GetDatabase(name.database));
  if (!statement.is_temporary && builder.IsNameTaken(name)) {
    TL_RETURN_IF_ERROR(builder.CheckNameIsStable(name));
    return builder.ReportProblem(MakeTableExistsError(name), statement.if_not_exists);
  }
  TL_ASSIGN_OR_RETURN(Table table, statement.like.has_value()
                                       ? CopyTable(*statement.like, name, builder)
                                       : BuildTable(statement, name, *database, builder));
  table.id = builder.AllocateId();
  Step& step = *builder.job().add_steps();
  AddDefinition(table, step);
  builder.AddParentVersions(table, step);
  return OkStatus();
}

Status PlanChange(const sql::DropTables& statement, ChangeBuilder& builder) {
  // The output of mysqldump drops each view with DROP VIEW.
  const auto is_materialized = [&](const sql::TableName& written_name) {
    const StatusOr<sql::TableName> name = builder.Qualify(written_name);
    const catalog::View* view =
        name.ok() ? builder.catalog().FindView(name->database, name->name) : nullptr;
    return view != nullptr && view->materialized_table_id != 0;
  };
  if (statement.is_materialized ||
      (statement.is_view && std::ranges::all_of(statement.tables, is_materialized))) {
    return PlanMaterializedViewDrop(statement, builder);
  }
  Step step;
  catalog::CatalogEditor entries(builder.catalog());
  std::vector<std::string> missing_names;
  for (const sql::TableName& written_name : statement.tables) {
    TL_ASSIGN_OR_RETURN(const sql::TableName name, builder.Qualify(written_name));
    builder.DescribeJob(statement.is_view ? "DROP VIEW" : "DROP TABLE", name);
    TL_ASSIGN_OR_RETURN(const TablePointer table, builder.LockTableIfExists(name));
    if (table != nullptr) {
      if (statement.is_view) return MakeWrongKindError(name, "VIEW");
      AddDrop(*table, step);
      builder.AddParentVersions(*table, step);
    } else if (statement.is_view && builder.IsNameTaken(name)) {
      TL_RETURN_IF_ERROR(RefuseMaterializedView(name, "this list of views", builder));
      entries.DeleteView(name.database, name.name);
      RaiseViewBarrier(name, builder, step);
    } else {
      missing_names.push_back(fmt::format("{}.{}", name.database, name.name));
    }
  }
  if (!missing_names.empty()) {
    TL_RETURN_IF_ERROR(builder.ReportProblem(
        MakeError(errors::kBadTable, "Unknown table '{}'", fmt::join(missing_names, ",")),
        statement.if_exists));
  }
  if (missing_names.size() == statement.tables.size()) return OkStatus();
  AddEntries(entries, step);
  *builder.job().add_steps() = step;
  return CheckDroppedParents(step, builder);
}

Status PlanChange(const sql::TruncateTable& statement, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const TablePointer old_table, builder.LockExistingTable(statement.table));
  builder.DescribeJob("TRUNCATE TABLE", {old_table->database, old_table->name});
  for (const auto& [child, key] : builder.catalog().GetReferencingKeys(*old_table)) {
    if (child->id == old_table->id || !builder.session().foreign_key_checks) continue;
    return MakeError(errors::kTruncatedParent,
                     "Cannot truncate a table referenced in a foreign key constraint (`{}`.`{}`, "
                     "CONSTRAINT `{}`)",
                     child->database, child->name, key->name);
  }
  Table table = *old_table;
  table.auto_increment_start = 1;
  ReplaceStorage(table, builder);
  TableChange& change = AddDefinition(table, *builder.job().add_steps());
  for (const catalog::StorageId id : old_table->GetStorageIds())
    change.add_obsolete_storage_ids(id);
  return OkStatus();
}

Status PlanChange(const sql::RenameTables& statement, ChangeBuilder& builder) {
  Renamer renamer(builder, Publication(builder.catalog()));
  for (const auto& [old_name, new_name] : statement.renames) {
    TL_ASSIGN_OR_RETURN(const sql::TableName from, builder.Qualify(old_name));
    TL_ASSIGN_OR_RETURN(const sql::TableName to, builder.Qualify(new_name));
    builder.DescribeJob("RENAME TABLE", from);
    TL_RETURN_IF_ERROR(renamer.Rename(from, to));
  }
  renamer.FinishStep();
  return OkStatus();
}

Status PlanNewName(const sql::AlterTable& statement, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const sql::TableName from, builder.Qualify(statement.table));
  TL_ASSIGN_OR_RETURN(const sql::TableName to, builder.Qualify(statement.new_name.value_or(from)));
  if (from == to) return OkStatus();
  Job& job = builder.job();
  if (job.steps().empty()) {
    job.clear_table_id();
    job.clear_rollback_steps();
    return PlanChange(sql::RenameTables{{{from, to}}}, builder);
  }
  TL_ASSIGN_OR_RETURN(const Publication altered, Publication::FromJob(builder.catalog(), job));
  Renamer renamer(builder, altered);
  TL_RETURN_IF_ERROR(renamer.Rename(from, to));
  renamer.FinishStep();
  return OkStatus();
}

}  // namespace twinleaf::ddl
