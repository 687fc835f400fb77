#include "ddl/definitions/publication.h"

#include <algorithm>

#include "base/errors.h"
#include "ddl/definitions/table_validator.h"
#include "ddl/jobs/job.h"

namespace twinleaf::ddl {
namespace {

using catalog::ForeignKey;
using catalog::TablePointer;

// A renamed element keeps its index, and a moved one its name. A column keeps its id in both.
bool IsSameDefect(const Defect& left, const Defect& right) {
  return GetErrorCode(left.error) == GetErrorCode(right.error) &&
         left.element.kind == right.element.kind &&
         (left.name == right.name || left.element.index == right.element.index ||
          (left.column_id && left.column_id == right.column_id));
}

// `defects` are those of the next version of the table `id`.
Status FindNewDefect(std::vector<Defect> defects, TableId id, const catalog::Catalog& base) {
  std::erase_if(defects, [](const Defect& defect) {
    return HasErrorCode(defect.error, errors::kMissingParent);
  });
  if (defects.empty()) return OkStatus();
  std::vector<Defect> old_defects;
  if (const TablePointer table = base.FindTable(id)) old_defects = ListDefects(*table, base);
  for (const Defect& defect : defects) {
    const auto found = std::ranges::find_if(
        old_defects, [&](const Defect& other) { return IsSameDefect(defect, other); });
    if (found == old_defects.end()) return defect.error;
    old_defects.erase(found);
  }
  return OkStatus();
}

TablePointer FindChangedTable(TableId id, const catalog::Catalog& base,
                              const std::map<TableId, TablePointer>& tables) {
  const auto found = tables.find(id);
  return found != tables.end() ? found->second : base.FindTable(id);
}

Status ApplyTableChanges(const Step& step, const catalog::Catalog& base,
                         std::map<TableId, TablePointer>& tables) {
  for (const TableChange& change : step.tables()) {
    const TablePointer table = FindChangedTable(change.table_id(), base, tables);
    TL_ASSIGN_OR_RETURN(const TablePointer changed_table, ApplyTableChange(change, table));
    if (changed_table != table) tables[change.table_id()] = changed_table;
  }
  return OkStatus();
}

}  // namespace

Publication::Publication(const catalog::Catalog& base, std::map<TableId, TablePointer> tables)
    : base_(base), tables_(std::move(tables)) {
  for (const auto& [id, table] : tables_) {
    if (table != nullptr) tables_by_name_[{table->database, table->name}] = table;
  }
}

StatusOr<Publication> Publication::FromJob(const catalog::Catalog& base, const Job& job) {
  std::map<TableId, TablePointer> tables;
  for (const Step& step : job.steps()) TL_RETURN_IF_ERROR(ApplyTableChanges(step, base, tables));
  return Publication(base, std::move(tables));
}

StatusOr<Publication> Publication::ApplyStep(const Step& step) const {
  std::map<TableId, TablePointer> tables = tables_;
  TL_RETURN_IF_ERROR(ApplyTableChanges(step, base_, tables));
  return Publication(base_, std::move(tables));
}

TablePointer Publication::FindTable(TableId id) const {
  return FindChangedTable(id, base_, tables_);
}

TablePointer Publication::FindParent(const catalog::Table& child, const ForeignKey& key) const {
  TablePointer parent = FindNamedParent(key);
  if (parent == nullptr || key.state != catalog::SchemaState::kPublic) return parent;
  return catalog::ValidateReference(child, key, *parent).ok() ? parent : nullptr;
}

Status Publication::Validate() const {
  const auto find_parent = [this](const ForeignKey& key) { return FindNamedParent(key); };
  for (const auto& [id, table] : tables_) {
    if (table == nullptr) continue;
    TL_RETURN_IF_ERROR(FindNewDefect(ListDefects(*table, find_parent), id, base_));
  }
  for (const TablePointer& child : ListUnchangedChildren()) {
    TL_RETURN_IF_ERROR(FindNewDefect(ListReferenceDefects(*child, find_parent), child->id, base_));
  }
  return OkStatus();
}

void Publication::AddChildVersions(Job& job) const {
  std::map<TableId, Step*> last_steps;
  for (Step& step : *job.mutable_steps()) {
    for (const TableChange& change : step.tables()) last_steps[change.table_id()] = &step;
  }
  for (const TablePointer& child : ListUnchangedChildren()) {
    for (const ForeignKey& key : child->foreign_keys) {
      const auto parent = tables_by_name_.find({key.parent_database, key.parent_table});
      if (parent == tables_by_name_.end() || base_.FindParent(*child, key) != nullptr ||
          !catalog::ValidateReference(*child, key, *parent->second).ok()) {
        continue;
      }
      AddVersionChange(child->id, *last_steps.at(parent->second->id));
    }
  }
}

TablePointer Publication::FindNamedParent(const ForeignKey& key) const {
  const auto found = tables_by_name_.find({key.parent_database, key.parent_table});
  if (found != tables_by_name_.end()) return found->second;
  TablePointer table = base_.FindTable(key.parent_database, key.parent_table);
  return table != nullptr && !tables_.contains(table->id) ? table : nullptr;
}

std::vector<TablePointer> Publication::ListUnchangedChildren() const {
  const auto names_changed_table = [this](const ForeignKey& key) {
    return tables_by_name_.contains({key.parent_database, key.parent_table});
  };
  std::vector<TablePointer> children;
  for (const auto& [id, table] : base_.tables()) {
    if (std::ranges::any_of(table->foreign_keys, names_changed_table) && !tables_.contains(id)) {
      children.push_back(table);
    }
  }
  return children;
}

}  // namespace twinleaf::ddl
