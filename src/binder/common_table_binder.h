#ifndef TWINLEAF_BINDER_COMMON_TABLE_BINDER_H_
#define TWINLEAF_BINDER_COMMON_TABLE_BINDER_H_

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class FromBinder;
class QueryBinder;
class SetOperationBinder;

// Binds the references to the tables of WITH clauses, recursive ones included.
class CommonTableBinder {
 public:
  // Determines the visible common tables while it exists.
  class WithScope {
   public:
    // Adds the tables of `with`, whose definitions see the columns of `outer`.
    WithScope(CommonTableBinder& binder, const sql::WithClause& with, Scope* outer);
    // Hides all tables, as the definition of a view requires.
    explicit WithScope(CommonTableBinder& binder);
    WithScope(const WithScope&) = delete;
    WithScope& operator=(const WithScope&) = delete;
    ~WithScope() { binder_.current_scope_ = previous_; }

   private:
    friend class CommonTableBinder;

    CommonTableBinder& binder_;
    WithScope* previous_;
    const sql::WithClause* with_ = nullptr;
    Scope* outer_ = nullptr;
    size_t visible_count_ = 0;
    // For each table of `with_` that has a reference, the index of its first block in
    // LogicalStatement::common_blocks.
    std::map<size_t, size_t> first_blocks_;
  };

  struct Definition {
    WithScope* scope = nullptr;
    size_t index = 0;  // In the WITH clause.
  };

  CommonTableBinder(BindingState& state, QueryBinder* queries, SetOperationBinder* set_operations,
                    FromBinder* tables)
      : state_(state), queries_(*queries), set_operations_(*set_operations), tables_(*tables) {}

  std::optional<Definition> FindDefinition(const sql::TableName& name) const;
  StatusOr<BoundFrom> BindReference(Definition definition, const std::string& alias, Scope* outer,
                                    bool is_nullable);

  // Lets a volatile common table be merged into the query around it, as a derived table is. That is
  // valid only if it turns out to have a single reference.
  void EnableVolatileMerging() { merges_volatile_tables_ = true; }
  bool HasInvalidMerge() const { return has_invalid_merge_; }

  // Reports that `query` has been bound as `block`, whose own slots start at `first_slot`.
  void AddBlock(const sql::Query& query, const LogicalQueryPointer& block, Slot first_slot);

 private:
  // The common table whose recursive part is being bound.
  struct RecursiveTable {
    const sql::CommonTable* definition = nullptr;
    std::vector<ScopeColumn> columns;  // The previous row. Empty while the anchor is bound.
    int depth = 0;                     // Of the query block that may refer to it.
    int reference_count = 0;
  };

  StatusOr<BoundFrom> BindRecursiveReference(RecursiveTable& recursive, const std::string& alias,
                                             bool is_nullable) const;
  // Adds the `blocks` of one reference to `definition` to LogicalStatement::common_blocks.
  void RecordCopies(Definition definition, std::span<const logical::CommonBlock> blocks);
  StatusOr<LogicalQueryPointer> BindRecursion(const sql::CommonTable& table, Scope* outer);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  QueryBinder& queries_;
  SetOperationBinder& set_operations_;
  FromBinder& tables_;
  WithScope* current_scope_ = nullptr;
  std::vector<RecursiveTable*> recursive_tables_;
  bool merges_volatile_tables_ = false;
  bool has_invalid_merge_ = false;
  int definition_depth_ = 0;
  // The blocks of the definitions that are being bound, each with one copy.
  std::vector<logical::CommonBlock> blocks_;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_COMMON_TABLE_BINDER_H_
