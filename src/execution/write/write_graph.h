#ifndef TWINLEAF_EXECUTION_WRITE_WRITE_GRAPH_H_
#define TWINLEAF_EXECUTION_WRITE_WRITE_GRAPH_H_

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "execution/write/child_lookup.h"
#include "execution/write/table_writer.h"
#include "plan/statement.h"

namespace twinleaf::execution {

struct WritableTable;

// A foreign key as its child sees it.
struct ParentLink {
  bool IsInKeyCutover() const {
    return parent_index != nullptr &&
           parent_index->table().pending_cutover == catalog::PendingCutover::kPrimaryKey;
  }
  // Returns whether a parent with the child's key may still fail to match during a schema change.
  bool ComparesValues() const { return compares_both_weights || !conversions.empty(); }
  bool MayReadParent() const { return ComparesValues() || IsInKeyCutover(); }

  const catalog::ForeignKey* key = nullptr;
  // The unique index with the referenced columns. If it is null, no row has a parent.
  const IndexCodec* parent_index = nullptr;
  std::vector<uint32_t> parent_columns;
  std::string violation_message;
  // The tables have two versions of a collation, or one is changing its version. A child must then
  // equal its parent under both, so that the index of either table finds the row of the other.
  bool compares_both_weights = false;
  // A job converts both columns of these parts of a key within one table. A child must equal its
  // parent in both definitions.
  struct Conversion {
    size_t part = 0;
    const catalog::Column* hidden_child_column = nullptr;
    const catalog::Column* hidden_parent_column = nullptr;
  };
  std::vector<Conversion> conversions;
};

// A foreign key as its parent sees it.
struct ChildLink {
  const catalog::ForeignKey* key = nullptr;
  const WritableTable* child = nullptr;
  std::vector<uint32_t> parent_columns;
  ptrdiff_t parent_index_position = 0;  // Of the index with `parent_columns`.
  // `lookup` exists if an action changes the child, and `probe` if one restricts.
  std::unique_ptr<const ChildLookup> lookup;
  std::unique_ptr<const ChildLookup> probe;
  std::string violation_message;
};

// Returns whether `action` changes the rows of the child, once its key is public.
inline bool IsCascading(catalog::ReferentialAction action) {
  return action == catalog::ReferentialAction::kCascade ||
         action == catalog::ReferentialAction::kSetNull;
}

struct WritableTable {
  explicit WritableTable(catalog::TablePointer table) : writer(std::move(table)) {}

  TableWriter writer;
  std::vector<ParentLink> parents;
  std::vector<ChildLink> children;
  // Whether a foreign key action of the statement can change or delete its rows.
  bool is_cascade_target = false;
  // From plan::WriteTarget::cascade_targets.
  std::optional<plan::WriteTarget> change_rules;
};

// The tables that one statement writes, and those that it reaches through foreign keys.
class WriteGraph {
 public:
  // Adds a table that the statement writes. With `changes_rows`, it updates or deletes there.
  StatusOr<const WritableTable*> AddTarget(const plan::WriteTarget& written, bool changes_rows,
                                           const catalog::Catalog& catalog);

  // Returns the program for the RemoteEntryWriter of the statement.
  ProgramPointer MakeProgram(access::Program::Effect effect = access::Program::Effect::kAny) const;

 private:
  struct Vertex {
    explicit Vertex(catalog::TablePointer definition) : table(std::move(definition)) {}

    WritableTable table;
    bool has_parent_links = false;
    bool has_child_links = false;
  };

  Vertex& GetVertex(const catalog::TablePointer& table);
  void LinkParents(Vertex& vertex, const catalog::Catalog& catalog);
  // Appends the children that actions can change to `cascade_targets`.
  Status LinkChildren(Vertex& vertex, const catalog::Catalog& catalog,
                      std::deque<Vertex*>& cascade_targets);

  std::map<TableId, Vertex> vertices_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_WRITE_GRAPH_H_
