#include "execution/write/write_graph.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "execution/migrations/legacy_collations.h"
#include "execution/write/transitional_columns.h"

namespace twinleaf::execution {
namespace {

using catalog::ReferentialAction;

std::string FormatAction(std::string_view event, ReferentialAction action) {
  if (action == ReferentialAction::kNoAction) return "";
  if (action == ReferentialAction::kRestrict) return fmt::format(" ON {} RESTRICT", event);
  return fmt::format(" ON {} {}", event,
                     action == ReferentialAction::kCascade ? "CASCADE" : "SET NULL");
}

std::string FormatViolation(std::string_view operation, const catalog::Table& child,
                            const catalog::ForeignKey& key) {
  std::vector<std::string_view> columns;
  columns.reserve(key.columns.size());
  for (const uint32_t position : key.columns) columns.emplace_back(child.columns[position].name);
  return fmt::format(
      "Cannot {} row: a foreign key constraint fails (`{}`.`{}`, CONSTRAINT `{}` FOREIGN KEY "
      "(`{}`) "
      "REFERENCES `{}` (`{}`){}{})",
      operation, child.database, child.name, key.name, fmt::join(columns, "`, `"), key.parent_table,
      fmt::join(key.parent_columns, "`, `"), FormatAction("DELETE", key.on_delete),
      FormatAction("UPDATE", key.on_update));
}

// Returns no positions if `parent` lacks one of the referenced columns.
std::vector<uint32_t> FindParentColumns(const catalog::Table& parent,
                                        const catalog::ForeignKey& key) {
  std::vector<uint32_t> positions;
  for (const std::string& name : key.parent_columns) {
    // A key that a job is adding can name a hidden column.
    const uint32_t position = parent.FindColumn(name).value_or(
        std::ranges::find(parent.columns, name, &catalog::Column::name) - parent.columns.begin());
    if (position == parent.columns.size()) return {};
    positions.push_back(position);
  }
  return positions;
}

ptrdiff_t FindReferencedIndexPosition(const catalog::Table& parent,
                                      const std::vector<uint32_t>& columns) {
  const auto is_referenced = [&](const catalog::Index& index) {
    return std::ranges::equal(index.columns, columns, {}, &catalog::IndexColumn::position);
  };
  return std::ranges::find_if(parent.indexes, is_referenced) - parent.indexes.begin();
}

// The entry must be addressable from the referenced columns alone. So a primary key that lacks the
// shard key is found through its hidden global index. A job builds a write-only index before it
// enforces a key with that `key_state`.
const IndexCodec* FindParentIndex(const TableWriter& parent, const std::vector<uint32_t>& columns,
                                  catalog::SchemaState key_state) {
  const auto is_referenced = [&](const catalog::IndexColumn& column) {
    return column.prefix_length == 0 && std::ranges::count(columns, column.position) > 0;
  };
  for (const IndexCodec& codec : parent.codecs()) {
    const catalog::Index& index = codec.index();
    if ((index.is_unique || codec.is_primary()) &&
        (index.state == catalog::SchemaState::kPublic || index.state == key_state) &&
        index.columns.size() == columns.size() &&
        std::ranges::all_of(index.columns, is_referenced) &&
        std::ranges::all_of(codec.routing_columns(), is_referenced)) {
      return &codec;
    }
  }
  return nullptr;
}

// `link` leads from `table` to itself.
void AddConversions(const catalog::Table& table, ParentLink& link) {
  for (size_t i = 0; i < link.parent_columns.size(); ++i) {
    const catalog::Column& column = table.columns[link.key->columns[i]];
    const catalog::Column* child = FindConvertedColumn(table, column);
    const catalog::Column* parent =
        FindConvertedColumn(table, table.columns[link.parent_columns[i]]);
    if (child != nullptr && parent != nullptr &&
        CanSeparateEqualValues(column.type, child->type, parent->type)) {
      link.conversions.push_back({i, child, parent});
    }
  }
}

}  // namespace

StatusOr<const WritableTable*> WriteGraph::AddTarget(const plan::WriteTarget& written,
                                                     bool changes_rows,
                                                     const catalog::Catalog& catalog) {
  Vertex& target = GetVertex(written.table);
  for (std::deque<Vertex*> pending = {&target}; !pending.empty(); pending.pop_front()) {
    LinkParents(*pending.front(), catalog);
    if (changes_rows) TL_RETURN_IF_ERROR(LinkChildren(*pending.front(), catalog, pending));
  }
  for (const plan::WriteTarget& rules : written.cascade_targets) {
    const auto entry = vertices_.find(rules.table->id);
    if (entry != vertices_.end()) entry->second.table.change_rules = rules;
  }
  for (const auto& [id, vertex] : vertices_) {
    TL_RETURN_IF_ERROR(vertex.table.writer.table().CheckUniqueKeys());
  }
  return &target.table;
}

ProgramPointer WriteGraph::MakeProgram(access::Program::Effect effect) const {
  std::vector<access::TableVersion> versions;
  versions.reserve(vertices_.size());
  for (const auto& [id, vertex] : vertices_) {
    versions.push_back({id, vertex.table.writer.table().version});
  }
  return MakeMutationProgram(std::move(versions), effect);
}

WriteGraph::Vertex& WriteGraph::GetVertex(const catalog::TablePointer& table) {
  return vertices_.try_emplace(table->id, table).first->second;
}

void WriteGraph::LinkParents(Vertex& vertex, const catalog::Catalog& catalog) {
  if (std::exchange(vertex.has_parent_links, true)) return;
  const catalog::Table& child = vertex.table.writer.table();
  for (const catalog::ForeignKey& key : child.foreign_keys) {
    if (key.state == catalog::SchemaState::kDeleteOnly) continue;
    ParentLink link{.key = &key,
                    .violation_message = FormatViolation("add or update a child", child, key)};
    if (const auto parent = catalog.FindParent(child, key)) {
      link.parent_columns = FindParentColumns(*parent, key);
      link.parent_index =
          FindParentIndex(GetVertex(parent).table.writer, link.parent_columns, key.state);
      link.compares_both_weights = UsesBothWeights(child, *parent, link);
      if (parent->id == child.id) AddConversions(child, link);
    }
    vertex.table.parents.push_back(std::move(link));
  }
}

Status WriteGraph::LinkChildren(Vertex& vertex, const catalog::Catalog& catalog,
                                std::deque<Vertex*>& cascade_targets) {
  if (std::exchange(vertex.has_child_links, true)) return OkStatus();
  const catalog::Table& parent = vertex.table.writer.table();
  for (const catalog::ForeignKeyReference& reference : catalog.GetReferencingKeys(parent)) {
    if (reference.foreign_key->state == catalog::SchemaState::kDeleteOnly) continue;
    Vertex& child = GetVertex(reference.child);
    // The key must belong to the definition that the graph keeps alive.
    const catalog::ForeignKey& key =
        child.table.writer.table()
            .foreign_keys[reference.foreign_key - reference.child->foreign_keys.data()];
    ChildLink link{
        .key = &key,
        .child = &child.table,
        .parent_columns = FindParentColumns(parent, key),
        .violation_message = FormatViolation("delete or update a parent", *reference.child, key)};
    if (link.parent_columns.empty()) continue;
    link.parent_index_position = FindReferencedIndexPosition(parent, link.parent_columns);
    std::vector<DataType> key_types;
    key_types.reserve(link.parent_columns.size());
    for (const uint32_t position : link.parent_columns) {
      key_types.push_back(parent.columns[position].type);
    }
    const bool is_public = key.state == catalog::SchemaState::kPublic;
    if (is_public && (IsCascading(key.on_delete) || IsCascading(key.on_update))) {
      TL_ASSIGN_OR_RETURN(link.lookup,
                          ChildLookup::Create(reference.child, key, key_types, /*is_probe=*/false));
      child.table.is_cascade_target = true;
      cascade_targets.push_back(&child);
    }
    if (!is_public || !IsCascading(key.on_delete) || !IsCascading(key.on_update)) {
      TL_ASSIGN_OR_RETURN(link.probe,
                          ChildLookup::Create(reference.child, key, key_types, /*is_probe=*/true));
    }
    vertex.table.children.push_back(std::move(link));
  }
  // A cascade can remove the rows that would restrict a later key. InnoDB goes through the parent's
  // indexes, and the keys of each by name.
  std::ranges::stable_sort(vertex.table.children, {}, [&](const ChildLink& link) {
    return std::pair(link.parent_index_position,
                     link.child->writer.table().database + '/' + link.key->name);
  });
  return OkStatus();
}

}  // namespace twinleaf::execution
