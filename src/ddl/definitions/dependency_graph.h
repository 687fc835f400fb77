#ifndef TWINLEAF_DDL_DEFINITIONS_DEPENDENCY_GRAPH_H_
#define TWINLEAF_DDL_DEFINITIONS_DEPENDENCY_GRAPH_H_

#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

namespace twinleaf::ddl {

// A part of a table's definition that depends on columns.
struct TableElement {
  enum class Kind : uint8_t {
    kColumn,  // Depends on the columns that its default reads.
    kIndex,
    kShardKey,
    kCheck,
    kForeignKey,
    kReferencingKey,  // A foreign key whose parent is this table.
  };

  auto operator<=>(const TableElement&) const = default;

  Kind kind = Kind::kColumn;
  // In the table's list of that kind, or in `referencing_keys` of the graph. Zero for kShardKey.
  size_t index = 0;
};

// The edges between the columns of one definition, by position, and the elements that use them.
// Immutable. It keeps no reference to its arguments.
class DependencyGraph {
 public:
  // A name that is no visible column has no edge, and an expression that does not parse depends on
  // all columns. The validator reports both.
  explicit DependencyGraph(const catalog::Table& table,
                           std::span<const catalog::ForeignKeyReference> referencing_keys = {});

  // Returns each position once, in the order of first use.
  std::span<const uint32_t> GetColumns(TableElement element) const;
  // Returns the ascending indexes of the elements of `kind` that use the column at `position`.
  std::vector<size_t> ListDependents(uint32_t position, TableElement::Kind kind) const;
  bool HasDependent(uint32_t position, TableElement::Kind kind) const;
  // Returns whether an index or the shard key has the column at `position`.
  bool IsInKey(uint32_t position) const {
    return HasDependent(position, TableElement::Kind::kIndex) ||
           HasDependent(position, TableElement::Kind::kShardKey);
  }

 private:
  void AddEdge(TableElement element, uint32_t position);
  void AddExpression(TableElement element, std::string_view text, const catalog::Table& table);

  std::map<TableElement, std::vector<uint32_t>> columns_;
  std::vector<std::vector<TableElement>> dependents_;  // By position.
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_DEPENDENCY_GRAPH_H_
