#include "ddl/definitions/name_reservations.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "catalog/entry_keys.h"
#include "ddl/definitions/change_builder.h"
#include "ddl/names.h"

namespace twinleaf::ddl {
namespace {

using catalog::TablePointer;

// A database, and the name of a table or view. An empty name stands for the whole database.
using Name = std::pair<std::string, std::string>;
using NameSet = std::set<Name>;

// An internal name counts as the name that its object will get.
Name MakeName(std::string_view database, std::string_view name) {
  if (IsInternalName(database)) database.remove_suffix(1);
  if (IsInternalName(name)) name.remove_suffix(1);
  return Name(database, name);
}

NameSet ListNames(const TablePointer& table) {
  if (table == nullptr) return {};
  NameSet names = {MakeName(table->database, table->name)};
  for (const catalog::MaterializedView& view : table->materialized_views) {
    names.insert(MakeName(table->database, view.name));
  }
  return names;
}

// The names whose objects a job changes.
struct NameChanges {
  NameChanges(const catalog::Catalog& base, const Publication& publication, const Job& job) {
    for (const Step& step : job.steps()) {
      for (const TableChange& change : step.tables()) {
        AddTable(base.FindTable(change.table_id()), publication.FindTable(change.table_id()), base);
      }
      for (const auto& [key, value] : step.puts()) AddEntry(key, added);
      for (const std::string& key : step.deletes()) AddEntry(key, other);
    }
  }

  void AddTable(const TablePointer& earlier, const TablePointer& later,
                const catalog::Catalog& base) {
    const NameSet old_names = ListNames(earlier);
    const NameSet new_names = ListNames(later);
    std::ranges::set_difference(new_names, old_names, std::inserter(added, added.end()));
    std::ranges::set_difference(old_names, new_names, std::inserter(other, other.end()));
    if (later == nullptr) return;
    // The job that gives a parent this name must know the child.
    for (const catalog::ForeignKey& key : later->foreign_keys) {
      if (base.FindTable(key.parent_database, key.parent_table) != nullptr) continue;
      other.insert(MakeName(key.parent_database, key.parent_table));
    }
  }

  static void AddEntry(std::string_view key, NameSet& names) {
    if (key.starts_with(catalog::kDatabasePrefix)) {
      names.insert(MakeName(key.substr(catalog::kDatabasePrefix.size()), ""));
    } else if (catalog::IsObjectKey(key)) {
      const auto [database, name] = catalog::ParseObjectKey(key);
      names.insert(MakeName(database, name));
    }
  }

  NameSet added;
  NameSet other;  // Removed names, and those of missing parents.
};

bool Overlaps(const ObjectName& reserved, const NameSet& names) {
  const auto first = names.lower_bound({reserved.database(), ""});
  if (first == names.end() || first->first != reserved.database()) return false;
  return reserved.name().empty() || first->second.empty() ||
         names.contains({reserved.database(), reserved.name()});
}

Status CheckReservations(const CatalogSnapshot& snapshot, const Job* replaced_job,
                         absl::FunctionRef<bool(const ObjectName&)> conflicts) {
  for (const auto& [id, other_job] : snapshot.jobs) {
    if (HasEnded(other_job) || &other_job == replaced_job) continue;
    for (const ObjectName& reserved : other_job.reserved_names()) {
      if (!conflicts(reserved)) continue;
      return MakeError(errors::kLockWaitTimeout, "Name '{}.{}' is being changed by schema job {}",
                       reserved.database(), reserved.name(), id);
    }
  }
  return OkStatus();
}

// Returns whether a table of `base` has `name`, or its internal form, and keeps it.
bool KeepsName(const Name& name, const catalog::Catalog& base, const Publication& publication) {
  return std::ranges::any_of(
      std::initializer_list<std::string>{name.second, MakeInternalName(name.second)},
      [&](const std::string& table_name) {
        const TablePointer table = base.FindTable(name.first, table_name);
        return table != nullptr && ListNames(publication.FindTable(table->id)).contains(name);
      });
}

}  // namespace

Status ReserveNames(const CatalogSnapshot& snapshot, const Publication& publication,
                    const Job* replaced_job, Job& job) {
  const NameChanges changes(*snapshot.catalog, publication, job);
  NameSet names = changes.other;
  names.insert(changes.added.begin(), changes.added.end());
  TL_RETURN_IF_ERROR(CheckReservations(snapshot, replaced_job, [&](const ObjectName& reserved) {
    return Overlaps(reserved, names);
  }));
  for (const Name& name : changes.added) {
    if (!name.second.empty() && KeepsName(name, *snapshot.catalog, publication)) {
      return MakeTableExistsError({name.first, name.second});
    }
  }
  const auto replaces_objects = [](const Step& step) {
    return step.fences_views() || std::ranges::any_of(step.tables(), &TableChange::is_replaced);
  };
  if (std::ranges::none_of(job.steps(), replaces_objects)) return OkStatus();
  for (const auto& [database, name] : names) {
    if (!name.empty() && names.contains({database, ""})) continue;
    ObjectName& reserved = *job.add_reserved_names();
    reserved.set_database(database);
    reserved.set_name(name);
  }
  return OkStatus();
}

Status CheckUnreserved(const CatalogSnapshot& snapshot, const Job* replaced_job,
                       const sql::TableName& name) {
  return CheckReservations(snapshot, replaced_job, [&](const ObjectName& reserved) {
    return reserved.database() == name.database &&
           (reserved.name().empty() || reserved.name() == name.name);
  });
}

}  // namespace twinleaf::ddl
