#include "ddl/definitions/revalidation.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/dependency_graph.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "execution/write/transitional_columns.h"
#include "sql/formatter.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::ForeignKey;
using catalog::Table;
using ElementKind = TableElement::Kind;

std::set<size_t> ListAffectedChecks(const TableTransition& transition) {
  const Table& table = transition.new_table;
  const DependencyGraph graph(table);
  const auto is_converted = [&](uint32_t position) {
    return transition.converted_columns.contains(table.columns[position].id);
  };
  std::set<size_t> indexes;
  for (size_t i = 0; i < table.checks.size(); ++i) {
    const bool is_affected =
        transition.added_checks.contains(table.checks[i].name) ||
        std::ranges::any_of(graph.GetColumns({ElementKind::kCheck, i}), is_converted);
    if (is_affected && table.checks[i].is_enforced) indexes.insert(i);
  }
  return indexes;
}

bool MayChangeValues(DataType old_type, const DataType& new_type) {
  if (AreDifferentVersions(old_type.collation, new_type.collation)) {
    old_type.collation = new_type.collation;
  }
  return old_type.WithNullable(new_type.nullable) != new_type;
}

// All positions are those of the old definition.
class ForeignKeyPlanner {
 public:
  ForeignKeyPlanner(const TableTransition& transition, const catalog::Catalog& catalog,
                    Revalidation& output)
      : transition_(transition), table_(*transition.old_table), catalog_(catalog), output_(output) {
    const Table& new_table = transition.new_table;
    for (const auto& [new_id, old_id] : transition.converted_columns) {
      new_columns_[*table_.FindColumnById(old_id)] =
          &new_table.columns[*new_table.FindColumnById(new_id)];
    }
  }

  void Plan() {
    const std::span references = catalog_.GetReferencingKeys(table_);
    const DependencyGraph graph(table_, references);
    for (const auto& [position, new_column] : new_columns_) {
      Status failure;
      for (const size_t index : graph.ListDependents(position, ElementKind::kForeignKey)) {
        failure.Update(PlanChildColumn(table_.foreign_keys[index], position));
      }
      for (const size_t index : graph.ListDependents(position, ElementKind::kReferencingKey)) {
        failure.Update(PlanParentColumn(references[index], position));
      }
      const Column& column = table_.columns[position];
      if (failure.ok() || !MayChangeValues(column.type, new_column->type)) continue;
      output_.key_conditions.push_back(
          {fmt::format("foreign key value of {} ", column.name),
           fmt::format("{} <=> {}", sql::QuoteIdentifier(column.name),
                       sql::QuoteIdentifier(MakeInternalName(new_column->name))),
           std::move(failure)});
    }
  }

 private:
  bool IsKept(const ForeignKey& key) const {
    return std::ranges::count(transition_.new_table.foreign_keys, key.name, &ForeignKey::name) !=
               0 &&
           !transition_.added_foreign_keys.contains(key.name);
  }

  // Returns whether the converted column at `position` loses a legacy collation.
  bool ChangesWeights(uint32_t position) const {
    const DataType& new_type = new_columns_.at(position)->type;
    return !new_type.HasMembers() &&
           AreDifferentVersions(table_.columns[position].type.collation, new_type.collation);
  }

  // These return the error for a changed value of the column at `position`, or OK if it may change.
  Status PlanChildColumn(const ForeignKey& key, uint32_t position) {
    if (!IsKept(key) || catalog_.FindParent(table_, key) == nullptr) return OkStatus();
    const DataType& type = table_.columns[position].type;
    const DataType& new_type = new_columns_.at(position)->type;
    if (ChangesWeights(position)) output_.foreign_key_names.insert(key.name);
    if (key.References(table_)) {
      const size_t part = std::ranges::find(key.columns, position) - key.columns.begin();
      const auto parent = new_columns_.find(*table_.FindColumn(key.parent_columns[part]));
      if (parent != new_columns_.end()) {
        if (execution::CanSeparateEqualValues(type, new_type, parent->second->type)) {
          output_.foreign_key_names.insert(key.name);
        }
        return OkStatus();
      }
    }
    return MakeError(
        errors::kChangedReferencingColumn,
        "Cannot change column '{}': used in a foreign key constraint '{}', and the new "
        "type changes a value",
        table_.columns[position].name, key.name);
  }

  Status PlanParentColumn(const catalog::ForeignKeyReference& reference, uint32_t position) {
    const ForeignKey& key = *reference.foreign_key;
    const Table& child = *reference.child;
    const size_t part =
        std::ranges::find(key.parent_columns, position,
                          [this](const auto& name) { return table_.FindColumn(name).value(); }) -
        key.parent_columns.begin();
    if (child.id == table_.id && (!IsKept(key) || new_columns_.contains(key.columns[part]))) {
      return OkStatus();
    }
    // A child that already has the new weights was compared when it got them.
    if (ChangesWeights(position) && HasLegacyEquality(child.columns[key.columns[part]].type)) {
      output_.referencing_keys.emplace(child.id, key.name);
    }
    return MakeError(errors::kChangedReferencedColumn,
                     "Cannot change column '{}': used in a foreign key constraint '{}' of table "
                     "'{}.{}', and the new type changes a value",
                     table_.columns[position].name, key.name, reference.child->database,
                     reference.child->name);
  }

  const TableTransition& transition_;
  const Table& table_;
  const catalog::Catalog& catalog_;
  Revalidation& output_;
  std::map<uint32_t, const Column*> new_columns_;  // By the position of their source.
};

}  // namespace

Revalidation PlanRevalidation(const TableTransition& transition, const catalog::Catalog& catalog,
                              bool checks_foreign_keys) {
  Revalidation revalidation{.check_indexes = ListAffectedChecks(transition)};
  if (checks_foreign_keys) ForeignKeyPlanner(transition, catalog, revalidation).Plan();
  return revalidation;
}

}  // namespace twinleaf::ddl
