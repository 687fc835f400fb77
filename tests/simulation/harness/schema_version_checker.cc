#include "tests/simulation/harness/schema_version_checker.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>

#include "base/errors.h"
#include "catalog/catalog.h"
#include "ddl/jobs/job.h"
#include "ddl/names.h"

namespace twinleaf::simulation {
namespace {

using catalog::Catalog;
using catalog::Table;

// What the current steps of the running jobs do.
struct Steps {
  std::set<TableId> changed_ids;
  std::set<TableId> replaced_ids;
  std::set<TableId> ids_with_new_parent;
  std::set<TableId> ids_with_new_child;
  bool has_job = false;
  bool fences_views = false;
};

Steps SummarizeSteps(const ddl::JobMap& jobs) {
  Steps steps;
  for (const auto& [id, job] : jobs) {
    if (ddl::HasEnded(job) || job.steps().empty()) continue;
    const ddl::Step& step = job.steps(0);
    steps.has_job = true;
    steps.fences_views |= step.fences_views();
    for (const ddl::TableChange& change : step.tables()) {
      steps.changed_ids.insert(change.table_id());
      if (change.is_replaced()) steps.replaced_ids.insert(change.table_id());
      if (change.has_new_parent()) steps.ids_with_new_parent.insert(change.table_id());
      if (change.has_new_child()) steps.ids_with_new_child.insert(change.table_id());
    }
  }
  return steps;
}

bool IsUsable(const catalog::TablePointer& table) {
  return table != nullptr && !ddl::IsInternalName(table->database) &&
         !ddl::IsUnfinishedTableName(table->name);
}

// Returns what the name of `earlier` no longer means in `later`, or an empty view.
std::string_view FindReplacedPart(const Table& earlier, const catalog::TablePointer& later) {
  if (later == nullptr || later->id != earlier.id) return "table";
  if (std::ranges::count(earlier.indexes, later->GetPrimaryIndex().id, &catalog::Index::id) == 0)
    return "rows";
  for (const catalog::Column& column : earlier.columns) {
    const std::optional<uint32_t> position = later->FindColumn(column.name);
    if (column.is_hidden || !position || later->columns[*position].id == column.id) continue;
    // The earlier version must maintain the column that takes the name as a hidden one.
    const std::optional<uint32_t> successor = earlier.FindColumnById(later->columns[*position].id);
    if (successor && !earlier.columns[*successor].is_hidden) return "columns";
  }
  return {};
}

// Returns whether the writers of the parent `parent_id` in `catalog` check the child `child_id`.
bool ChecksChild(const Catalog& catalog, TableId parent_id, TableId child_id) {
  return std::ranges::any_of(
      catalog.GetReferencingKeys(*catalog.FindTable(parent_id)),
      [&](const auto& reference) { return reference.child->id == child_id; });
}

Status CheckTable(const catalog::TablePointer& table, const Catalog& earlier, const Catalog& later,
                  const Steps& steps) {
  if (!IsUsable(table) || !steps.changed_ids.contains(table->id)) return OkStatus();
  const std::string_view part =
      FindReplacedPart(*table, later.FindTable(table->database, table->name));
  if (!part.empty() && !steps.replaced_ids.contains(table->id)) {
    return MakeError(errors::kInternal,
                     "catalog version {} replaces the {} of '{}' without a cutover",
                     later.version(), part, table->name);
  }
  const catalog::TablePointer parent = later.FindTable(table->id);
  if (parent == nullptr) return OkStatus();
  for (const auto& [child, key] : later.GetReferencingKeys(*parent)) {
    if (!IsUsable(child) || key->state != catalog::SchemaState::kPublic ||
        later.FindParent(*child, *key) == nullptr || ChecksChild(earlier, parent->id, child->id) ||
        (steps.ids_with_new_child.contains(parent->id) &&
         steps.ids_with_new_parent.contains(child->id))) {
      continue;
    }
    return MakeError(errors::kInternal,
                     "catalog version {} gives '{}' the child '{}' without a cutover",
                     later.version(), parent->name, child->name);
  }
  return OkStatus();
}

}  // namespace

Status CheckAdjacentSchemaVersions(const topology::CatalogState& earlier_state,
                                   const topology::CatalogState& later_state) {
  if (earlier_state.version() + 1 != later_state.version()) return OkStatus();
  // Tests also store damaged entries, and definitions of earlier releases, without a job.
  const StatusOr<ddl::JobMap> jobs = ddl::DecodeJobs(later_state);
  const Steps steps = jobs.ok() ? SummarizeSteps(*jobs) : Steps();
  if (!steps.has_job) return OkStatus();
  const auto earlier = Catalog::Decode(earlier_state);
  if (!earlier.ok()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const auto later, Catalog::Decode(later_state, earlier->get()));
  for (const auto& [id, table] : (*earlier)->tables())
    TL_RETURN_IF_ERROR(CheckTable(table, **earlier, *later, steps));
  if (steps.fences_views) return OkStatus();
  for (const auto& [database_name, database] : (*earlier)->databases()) {
    for (const auto& [name, view] : database.views) {
      // A materialized view is a part of its table, and the migration keeps the meaning of a view.
      const catalog::View* successor = later->FindView(database_name, name);
      if (ddl::IsInternalName(database_name) || view.materialized_table_id != 0 ||
          view.has_unqualified_names ||
          (successor && std::string_view(successor->query) == std::string_view(view.query)))
        continue;
      return MakeError(errors::kInternal,
                       "catalog version {} replaces the view '{}' without a cutover",
                       later->version(), name);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::simulation
