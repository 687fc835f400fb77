#include "catalog/catalog.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "catalog/catalog.pb.h"
#include "catalog/entry_format.h"
#include "catalog/entry_keys.h"
#include "catalog/migrations/entry_upgrade.h"
#include "catalog/routine.h"

namespace twinleaf::catalog {
namespace {

std::string MakeDatabaseKey(std::string_view name) {
  return fmt::format("{}{}", kDatabasePrefix, name);
}

std::string MakeTableKey(TableId id) { return fmt::format("{}{}", kTablePrefix, id); }

std::string MakeRoutineKey(const Routine& routine) {
  return MakeObjectKey(kRoutinePrefix, routine.database(),
                       MakeRoutineId(routine.is_function(), routine.name()));
}

constexpr std::string_view kDuplicateInfix = "#duplicate_";

// Release 0.4.0 could store two tables with one name. Returns `table` under a name of its own.
TablePointer RenameDuplicate(const Table& table) {
  // A longer name and the suffix could exceed the limit of 64 characters.
  constexpr size_t kMaxKeptSize = 43;
  auto renamed = std::make_shared<Table>(table);
  renamed->name = fmt::format("{}{}{}", table.name.size() <= kMaxKeptSize ? table.name : "",
                              kDuplicateInfix, table.id);
  return renamed;
}

StatusOr<TablePointer> DecodeOrReuseTable(std::string_view bytes, const Catalog* previous) {
  if (previous != nullptr) {
    TL_ASSIGN_OR_RETURN(const auto header, ParseEntry<stored::TableHeader>(bytes));
    TablePointer table = previous->FindTable(header.id());
    // The name from RenameDuplicate() depends on another table.
    if (table != nullptr && table->version == header.version() &&
        table->name.find(kDuplicateInfix) == std::string::npos) {
      return table;
    }
  }
  return DecodeTable(bytes);
}

StatusOr<View> DecodeView(std::string_view bytes) {
  TL_ASSIGN_OR_RETURN(auto input, ParseEntry<stored::View>(bytes));
  UpgradeEntry(input);
  View view{.database = input.database(),
            .name = input.name(),
            .column_names = {input.column_names().begin(), input.column_names().end()},
            .query = input.query(),
            .default_database = input.default_database(),
            .creator_name = input.creator_name(),
            .creator_host = input.creator_host(),
            .has_unqualified_names = input.has_unqualified_names(),
            .is_creator_current_user = input.is_creator_current_user(),
            .is_restored = input.is_restored(),
            .is_invoker = input.is_invoker()};
  if (!input.collation().empty()) {
    TL_ASSIGN_OR_RETURN(view.collation, FindCollation(input.collation()));
  }
  for (const stored::View::Source& source : input.sources()) {
    view.sources.emplace_back(source.database(), source.name());
  }
  return view;
}

View DescribeView(const MaterializedView& materialized, const Table& table) {
  View view{.database = table.database,
            .name = materialized.name,
            .column_names = materialized.column_names,
            .query = materialized.FormatQuery(table.name),
            .default_database = table.database,
            .creator_name = materialized.creator_name,
            .creator_host = materialized.creator_host,
            .collation = materialized.collation,
            .materialized_table_id = table.id};
  if (!view.creator_host.empty() && !materialized.is_restored) {
    view.sources.emplace_back(table.database, table.name);
  }
  return view;
}

Status MakeMissingDatabaseError(std::string_view database, std::string_view name) {
  return MakeError(errors::kCorruption, "The catalog has '{}' but not its database '{}'", name,
                   database);
}

}  // namespace

StatusOr<CatalogPointer> Catalog::Decode(const topology::CatalogState& state,
                                         const Catalog* previous) {
  auto catalog = std::make_shared<Catalog>();
  catalog->version_ = state.version();
  for (const auto& [key, bytes] : state.entries()) {
    if (!key.starts_with(kDatabasePrefix)) continue;
    TL_ASSIGN_OR_RETURN(const auto database, ParseEntry<stored::Database>(bytes));
    catalog->databases_[database.name()] = {database.name(), database.collation()};
  }
  for (const auto& [key, bytes] : state.entries()) {
    if (key.starts_with(kTablePrefix)) {
      TL_ASSIGN_OR_RETURN(TablePointer table, DecodeOrReuseTable(bytes, previous));
      TL_RETURN_IF_ERROR(catalog->AddTable(std::move(table)));
    } else if (key.starts_with(kViewPrefix)) {
      TL_ASSIGN_OR_RETURN(View view, DecodeView(bytes));
      const auto database = catalog->databases_.find(view.database);
      if (database == catalog->databases_.end()) {
        return MakeMissingDatabaseError(view.database, view.name);
      }
      const View* known = previous ? previous->FindView(view.database, view.name) : nullptr;
      if (known != nullptr && known->query.text() == view.query.text()) view.query = known->query;
      View& entry = database->second.views[view.name];
      entry = std::move(view);
    } else if (key.starts_with(kRoutinePrefix)) {
      TL_ASSIGN_OR_RETURN(Routine routine, ParseEntry<Routine>(bytes));
      const auto database = catalog->databases_.find(routine.database());
      if (database == catalog->databases_.end()) {
        return MakeMissingDatabaseError(routine.database(), routine.name());
      }
      database->second.routines.emplace(ParseObjectKey(key).second,
                                        std::make_shared<const Routine>(std::move(routine)));
    } else if (key == kNextIdKey) {
      TL_ASSIGN_OR_RETURN(const auto allocator, ParseEntry<stored::IdAllocator>(bytes));
      catalog->next_id_ = allocator.next_id();
    }
  }
  for (const auto& [id, child] : catalog->tables_) {
    if (child->lock.has_value()) catalog->table_locks_.push_back(*child->lock);
    for (const ForeignKey& key : child->foreign_keys) {
      const TablePointer parent = catalog->FindParent(*child, key);
      if (parent != nullptr) catalog->referencing_keys_[parent->id].push_back({child, &key});
    }
  }
  return catalog;
}

Catalog Catalog::FromTable(const TablePointer& table) {
  Catalog catalog;
  catalog.databases_[table->database] = {.name = table->database, .tables = {{table->name, table}}};
  catalog.tables_[table->id] = table;
  return catalog;
}

Status Catalog::AddTable(TablePointer table) {
  const auto database = databases_.find(table->database);
  if (database == databases_.end()) return MakeMissingDatabaseError(table->database, table->name);
  NameMap<TablePointer>& named_tables = database->second.tables;
  if (const auto entry = named_tables.find(table->name); entry != named_tables.end()) {
    // The older table keeps the name, in whichever order the two are added.
    if (table->id > entry->second->id) return AddTable(RenameDuplicate(*table));
    const TablePointer duplicate = named_tables.extract(entry).mapped();
    TL_RETURN_IF_ERROR(AddTable(RenameDuplicate(*duplicate)));
  }
  named_tables[table->name] = table;
  for (const MaterializedView& view : table->materialized_views) {
    database->second.views[view.name] = DescribeView(view, *table);
  }
  const TableId id = table->id;
  tables_[id] = std::move(table);
  return OkStatus();
}

void Catalog::ReplaceTable(const TablePointer& table) {
  for (auto& [parent_id, references] : referencing_keys_) {
    for (ForeignKeyReference& reference : references) {
      if (reference.child->id != table->id) continue;
      const size_t index = reference.foreign_key - reference.child->foreign_keys.data();
      reference = {table, &table->foreign_keys.at(index)};
    }
  }
  databases_.at(table->database).tables.at(table->name) = table;
  tables_.at(table->id) = table;
}

void Catalog::ReplaceView(const View& view) {
  databases_.at(view.database).views.at(view.name) = view;
}

const Database* Catalog::FindDatabase(std::string_view name) const {
  const auto found = databases_.find(name);
  return found == databases_.end() ? nullptr : &found->second;
}

TablePointer Catalog::FindTemporaryTable(std::string_view database, std::string_view name) const {
  const auto tables = temporary_tables_.find(database);
  if (tables == temporary_tables_.end()) return nullptr;
  const auto found = tables->second.find(name);
  return found == tables->second.end() ? nullptr : found->second;
}

TablePointer Catalog::FindTable(std::string_view database, std::string_view name) const {
  if (TablePointer table = FindTemporaryTable(database, name)) return table;
  return FindPermanentTable(database, name);
}

TablePointer Catalog::FindPermanentTable(std::string_view database, std::string_view name) const {
  const Database* parent = FindDatabase(database);
  if (parent == nullptr) return nullptr;
  const auto found = parent->tables.find(name);
  return found == parent->tables.end() ? nullptr : found->second;
}

TablePointer Catalog::FindTable(TableId id) const {
  const auto found = tables_.find(id);
  return found == tables_.end() ? nullptr : found->second;
}

const View* Catalog::FindView(std::string_view database, std::string_view name) const {
  if (FindTemporaryTable(database, name) != nullptr) return nullptr;
  const Database* parent = FindDatabase(database);
  if (parent == nullptr) return nullptr;
  const auto found = parent->views.find(name);
  return found == parent->views.end() ? nullptr : &found->second;
}

RoutinePointer Catalog::FindRoutine(bool is_function, std::string_view database,
                                    std::string_view name) const {
  const Database* parent = FindDatabase(database);
  if (parent == nullptr || parent->routines.empty()) return nullptr;
  const auto found = parent->routines.find(MakeRoutineId(is_function, name));
  return found == parent->routines.end() ? nullptr : found->second;
}

TablePointer Catalog::FindParent(const Table& child, const ForeignKey& key) const {
  TablePointer parent = FindPermanentTable(key.parent_database, key.parent_table);
  // A key that a job is adding has been validated against the job's final definitions.
  if (parent == nullptr || key.state != SchemaState::kPublic) return parent;
  return ValidateReference(child, key, *parent).ok() ? parent : nullptr;
}

std::span<const ForeignKeyReference> Catalog::GetReferencingKeys(const Table& parent) const {
  const auto found = referencing_keys_.find(parent.id);
  if (found == referencing_keys_.end()) return {};
  return found->second;
}

StatusOr<std::vector<TablePointer>> DecodeTablesWithMaterializedViews(
    const topology::CatalogState& state) {
  std::vector<TablePointer> tables;
  for (const auto& [key, bytes] : state.entries()) {
    if (!key.starts_with(kTablePrefix)) continue;
    TL_ASSIGN_OR_RETURN(const auto header, ParseEntry<stored::TableHeader>(bytes));
    if (header.materialized_views().empty()) continue;
    TL_ASSIGN_OR_RETURN(tables.emplace_back(), DecodeTable(bytes));
  }
  std::ranges::sort(tables, {}, &Table::id);
  return tables;
}

void SkipIds(uint32_t count, topology::CatalogState& state) {
  std::string& entry = (*state.mutable_entries())[kNextIdKey];
  stored::IdAllocator allocator;
  // Catalog::Decode() reports a malformed entry.
  if (!allocator.ParseFromString(entry)) return;
  allocator.set_next_id(allocator.next_id() + count);
  entry = SerializeEntry(allocator);
}

CatalogEditor::CatalogEditor(const Catalog& base) : next_id_(base.next_id()) {
  change_.set_expected_version(base.version());
}

uint32_t CatalogEditor::AllocateId() {
  stored::IdAllocator allocator;
  allocator.set_next_id(next_id_ + 1);
  PutEntry(kNextIdKey, SerializeEntry(allocator));
  return next_id_++;
}

void CatalogEditor::PutDatabase(const Database& database) {
  stored::Database output;
  output.set_name(database.name);
  output.set_collation(database.collation);
  PutEntry(MakeDatabaseKey(database.name), SerializeEntry(output));
}

void CatalogEditor::DeleteDatabase(std::string_view name) { DeleteEntry(MakeDatabaseKey(name)); }

void CatalogEditor::PutTable(const Table& table) {
  PutEntry(MakeTableKey(table.id), EncodeTable(table));
}

void CatalogEditor::DeleteTable(TableId id) { DeleteEntry(MakeTableKey(id)); }

void CatalogEditor::PutView(const View& view) {
  if (view.materialized_table_id != 0) return;
  stored::View output;
  output.set_database(view.database);
  output.set_name(view.name);
  output.mutable_column_names()->Assign(view.column_names.begin(), view.column_names.end());
  output.set_query(view.query.text());
  output.set_default_database(view.default_database);
  if (view.collation) output.set_collation(std::string(GetCollationInfo(*view.collation).name));
  output.set_has_unqualified_names(view.has_unqualified_names);
  output.set_is_creator_current_user(view.is_creator_current_user);
  output.set_is_restored(view.is_restored);
  output.set_is_invoker(view.is_invoker);
  output.set_creator_name(view.creator_name);
  output.set_creator_host(view.creator_host);
  for (const auto& [database, name] : view.sources) {
    stored::View::Source& source = *output.add_sources();
    source.set_database(database);
    source.set_name(name);
  }
  PutEntry(MakeObjectKey(kViewPrefix, view.database, view.name), SerializeEntry(output));
}

void CatalogEditor::DeleteView(std::string_view database, std::string_view name) {
  DeleteEntry(MakeObjectKey(kViewPrefix, database, name));
}

void CatalogEditor::PutRoutine(Routine routine) {
  PutEntry(MakeRoutineKey(routine), SerializeEntry(routine));
}

void CatalogEditor::DeleteRoutine(const Routine& routine) { DeleteEntry(MakeRoutineKey(routine)); }

void CatalogEditor::PutEntry(const std::string& key, std::string value) {
  auto& deletes = *change_.mutable_deletes();
  deletes.erase(std::remove(deletes.begin(), deletes.end(), key), deletes.end());
  (*change_.mutable_puts())[key] = std::move(value);
}

void CatalogEditor::DeleteEntry(const std::string& key) {
  change_.mutable_puts()->erase(key);
  change_.add_deletes(key);
}

}  // namespace twinleaf::catalog
