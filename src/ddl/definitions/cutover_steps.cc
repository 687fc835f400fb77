#include "ddl/definitions/cutover_steps.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "ddl/definitions/publication.h"
#include "ddl/jobs/job.h"
#include "ddl/names.h"

namespace twinleaf::ddl {
namespace {

using catalog::ForeignKey;
using catalog::Table;
using catalog::TablePointer;

// Returns null for a table that only its own job uses.
TablePointer KeepIfVisible(const TablePointer& table) {
  const bool is_visible =
      table != nullptr && !IsInternalName(table->database) && !IsUnfinishedTableName(table->name);
  return is_visible ? table : nullptr;
}

bool IsReplaced(const Table& earlier, const TablePointer& later) {
  return later == nullptr || earlier.database != later->database || earlier.name != later->name ||
         !HaveSameRows(earlier, *later) || HasReassignedColumnName(earlier, *later);
}

// A foreign key that the writers of its parent enforce.
struct Reference {
  TablePointer parent;
  std::vector<const catalog::Column*> columns;  // Those of the child and of the parent.
};

std::vector<Reference> ListReferences(const TablePointer& child, const Publication& version) {
  std::vector<Reference> references;
  if (child == nullptr) return references;
  for (const ForeignKey& key : child->foreign_keys) {
    const TablePointer parent = version.FindParent(*child, key);
    if (parent == nullptr || key.state == catalog::SchemaState::kDeleteOnly) continue;
    Reference& reference = references.emplace_back(Reference{parent});
    for (const uint32_t position : key.columns) {
      reference.columns.push_back(&child->columns[position]);
    }
    for (const std::string& name : key.parent_columns) {
      const auto column = std::ranges::find_if(parent->columns, [&](const catalog::Column& other) {
        return catalog::AreNamesEqual(other.name, name);
      });
      if (column != parent->columns.end()) reference.columns.push_back(&*column);
    }
  }
  return references;
}

// A renamed column keeps its id, and a converted one its name.
bool IsSameReference(const Reference& earlier, const Reference& later) {
  return earlier.parent->id == later.parent->id &&
         std::ranges::equal(earlier.columns, later.columns, [](auto* left, auto* right) {
           return left->id == right->id || left->name == right->name;
         });
}

void MarkCutover(const Publication& earlier, const Publication& later, Step& step) {
  std::vector<TablePointer> children = later.ListUnchangedChildren();
  for (TableChange& change : *step.mutable_tables()) {
    const TablePointer old_table = KeepIfVisible(earlier.FindTable(change.table_id()));
    children.push_back(later.FindTable(change.table_id()));
    change.set_is_replaced(old_table != nullptr && IsReplaced(*old_table, children.back()));
  }
  for (const TablePointer& child : children) {
    if (KeepIfVisible(child) == nullptr) continue;
    const std::vector<Reference> old_references =
        ListReferences(KeepIfVisible(earlier.FindTable(child->id)), earlier);
    for (const Reference& reference : ListReferences(child, later)) {
      if (KeepIfVisible(earlier.FindTable(reference.parent->id)) == nullptr ||
          std::ranges::any_of(old_references, [&](const Reference& old_reference) {
            return IsSameReference(old_reference, reference);
          })) {
        continue;
      }
      AddVersionChange(child->id, step).set_has_new_parent(true);
      AddVersionChange(reference.parent->id, step).set_has_new_child(true);
    }
  }
}

// Returns the tables whose writers the cutover `step` must exclude.
std::vector<TableId> ListDrainedTables(const Step& step, const catalog::Catalog& base) {
  std::vector<TableId> ids;
  bool delays_existing_table = false;
  for (const TableChange& change : step.tables()) {
    const bool is_delayed =
        change.is_replaced() || (change.has_new_parent() && base.FindTable(change.table_id()));
    delays_existing_table |= is_delayed;
    if (is_delayed || change.has_new_child()) ids.push_back(change.table_id());
  }
  // The parents of a new table do not pay for statements that use it before its creation has ended.
  if (!delays_existing_table) ids.clear();
  return ids;
}

// Returns whether step `index` has needed a drain step.
bool InsertDrainStep(const catalog::Catalog& base, int index, bool is_reversible,
                     catalog::CatalogEditor& editor, Job& job) {
  if (index > 0 && job.steps(index - 1).ends_under_table_lock()) return false;
  Step& cutover = *job.mutable_steps(index);
  const std::vector<TableId> table_ids = ListDrainedTables(cutover, base);
  if (table_ids.empty() && !cutover.fences_views()) return false;

  Step drain;
  drain.set_is_reversible(is_reversible);
  drain.set_fences_views(cutover.fences_views());
  drain.set_ends_under_table_lock(!table_ids.empty());
  if (is_reversible && job.rollback_steps().empty()) job.add_rollback_steps();
  // The tables share one lock.
  const catalog::StorageId lock_id = table_ids.empty() ? 0 : editor.AllocateId();
  for (const TableId id : table_ids) {
    AddVersionChange(id, drain).set_lock_storage_id(lock_id);
    AddVersionChange(id, cutover).set_lock_storage_id(0);
    if (is_reversible) AddVersionChange(id, *job.mutable_rollback_steps(0)).set_lock_storage_id(0);
  }
  InsertStep(std::move(drain), index, job);
  return true;
}

}  // namespace

Status MarkCutovers(const catalog::Catalog& base, Job& job) {
  std::optional<Publication> earlier(std::in_place, base);
  for (Step& step : *job.mutable_steps()) {
    TL_ASSIGN_OR_RETURN(Publication later, earlier->ApplyStep(step));
    // The constraints of a reversible step are validated after its fence.
    if (!step.is_reversible()) MarkCutover(*earlier, later, step);
    earlier.emplace(std::move(later));
  }
  return OkStatus();
}

bool AddDrainStep(const catalog::Catalog& base, catalog::CatalogEditor& editor, Job& job) {
  // Only the first irreversible step can follow a reversible one.
  const int index = static_cast<int>(std::ranges::find(job.steps(), false, &Step::is_reversible) -
                                     job.steps().begin());
  const int last_index = job.steps_size() - 1;
  if (index > last_index) return false;
  // The last step of an ALTER TABLE can rename its table.
  const auto renames_table = [&](const TableChange& change) {
    return change.table_id() == job.table_id() && change.is_replaced() && !change.is_dropped();
  };
  const bool drains_renaming =
      index < last_index && std::ranges::any_of(job.steps(last_index).tables(), renames_table) &&
      InsertDrainStep(base, last_index, /*is_reversible=*/false, editor, job);
  return InsertDrainStep(base, index, /*is_reversible=*/true, editor, job) || drains_renaming;
}

bool HasReassignedColumnName(const Table& earlier, const Table& later) {
  const auto is_visible = [](const Table& table, catalog::ColumnId id) {
    const std::optional<uint32_t> position = table.FindColumnById(id);
    return position && !table.columns[*position].is_hidden;
  };
  return std::ranges::any_of(earlier.columns, [&](const catalog::Column& column) {
    const std::optional<uint32_t> position = later.FindColumn(column.name);
    if (column.is_hidden || !position) return false;
    // A converted column has a new id too, but no version shows both.
    const catalog::ColumnId id = later.columns[*position].id;
    return id != column.id && (is_visible(earlier, id) || is_visible(later, column.id));
  });
}

bool HaveSameRows(const Table& earlier, const Table& later) {
  return std::ranges::count(earlier.indexes, later.GetPrimaryIndex().id, &catalog::Index::id) != 0;
}

}  // namespace twinleaf::ddl
