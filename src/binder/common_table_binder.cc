#include "binder/common_table_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/from_binder.h"
#include "binder/locking_clause.h"
#include "binder/query_binder.h"
#include "binder/set_operation_binder.h"
#include "logical/traversal.h"
#include "types/key_encoding.h"

namespace twinleaf::binder {
namespace {}  // namespace

CommonTableBinder::WithScope::WithScope(CommonTableBinder& binder, const sql::WithClause& with,
                                        Scope* outer)
    : binder_(binder),
      previous_(std::exchange(binder.current_scope_, this)),
      with_(&with),
      outer_(outer),
      visible_count_(with.tables.size()) {}

CommonTableBinder::WithScope::WithScope(CommonTableBinder& binder)
    : binder_(binder), previous_(std::exchange(binder.current_scope_, nullptr)) {}

std::optional<CommonTableBinder::Definition> CommonTableBinder::FindDefinition(
    const sql::TableName& name) const {
  if (!name.database.empty()) return std::nullopt;
  for (WithScope* scope = current_scope_; scope != nullptr; scope = scope->previous_) {
    for (size_t i = 0; i < scope->visible_count_; ++i) {
      if (scope->with_->tables[i].name == name.name) return Definition{scope, i};
    }
  }
  return std::nullopt;
}

StatusOr<BoundFrom> CommonTableBinder::BindReference(Definition definition,
                                                     const std::string& alias, Scope* outer,
                                                     bool is_nullable) {
  WithScope& tables = *definition.scope;
  const size_t index = definition.index;
  const sql::CommonTable& table = tables.with_->tables[index];
  for (RecursiveTable* recursive : recursive_tables_) {
    if (recursive->definition == &table)
      return BindRecursiveReference(*recursive, alias, is_nullable);
  }

  // The definition sees the names that were visible where it was written.
  WithScope* const current_tables = std::exchange(current_scope_, &tables);
  const size_t visible_count =
      std::exchange(tables.visible_count_, index + (tables.with_->is_recursive ? 1 : 0));
  Scope boundary{.parent = tables.outer_};
  const size_t volatile_call_count = statement_.volatile_call_count;
  const size_t first_block = blocks_.size();
  ++definition_depth_;
  ++state_.derived_depth;
  ++state_.expansion_depth;
  TL_ASSIGN_OR_RETURN(LogicalQueryPointer query, tables.with_->is_recursive
                                                     ? BindRecursion(table, &boundary)
                                                     : queries_.BindQuery(*table.query, &boundary));
  --state_.expansion_depth;
  --state_.derived_depth;
  --definition_depth_;
  bool allows_merging = true;
  if (statement_.volatile_call_count != volatile_call_count) {
    const bool is_repeated = tables.first_blocks_.contains(index);
    if (is_repeated && !boundary.outer_slots.empty()) {
      return MakeUnsupportedError(
          "several references to a correlated common table with RAND(), UUID() or another volatile "
          "function");
    }
    if (merges_volatile_tables_) {
      has_invalid_merge_ |= is_repeated;
    } else {
      query->is_volatile = true;
      blocks_.push_back({{query}, !boundary.outer_slots.empty()});
      allows_merging = false;
    }
  }
  RecordCopies(definition, std::span(blocks_).subspan(first_block));
  if (definition_depth_ == 0) blocks_.clear();
  tables.visible_count_ = visible_count;
  current_scope_ = current_tables;
  for (Scope* inner = outer; inner != nullptr && inner != tables.outer_; inner = inner->parent) {
    AddAll(boundary.outer_slots, &inner->outer_slots);
  }
  const bool is_merged = allows_merging && CanMerge(*query, is_nullable);
  return tables_.BindDerived(std::move(query), alias, table.columns, is_merged);
}

void CommonTableBinder::AddBlock(const sql::Query& query, const LogicalQueryPointer& block,
                                 Slot first_slot) {
  if (definition_depth_ == 0 || !IsMaterialized(*block)) return;
  const bool skips_locked_rows = query.locking.wait == sql::LockingClause::Wait::kSkipLocked;
  // A volatile table is shared as a whole. Within its one run, a subquery can run for each row.
  if (block->is_volatile && !skips_locked_rows) return;
  logical::CommonBlock& added = blocks_.emplace_back();
  added.copies = {block};
  added.skips_locked_rows = skips_locked_rows;
  VisitAllNodes(*block, [&](const expression::Expression& node) {
    added.is_correlated |= node.kind() == ExpressionKind::kColumn && node.index() < first_slot;
  });
}

void CommonTableBinder::RecordCopies(Definition definition,
                                     std::span<const logical::CommonBlock> blocks) {
  std::vector<logical::CommonBlock>& recorded = statement_.common_blocks;
  const auto [first, is_new] =
      definition.scope->first_blocks_.try_emplace(definition.index, recorded.size());
  if (is_new) {
    recorded.insert(recorded.end(), blocks.begin(), blocks.end());
    return;
  }
  // Each reference binds the same text, and so has the same blocks in the same order.
  for (size_t i = 0; i < blocks.size(); ++i)
    recorded[first->second + i].copies.push_back(blocks[i].copies[0]);
}

StatusOr<BoundFrom> CommonTableBinder::BindRecursiveReference(RecursiveTable& recursive,
                                                              const std::string& alias,
                                                              bool is_nullable) const {
  const sql::CommonTable& table = *recursive.definition;
  if (recursive.columns.empty()) {
    return MakeError(std::holds_alternative<sql::SetOperation>(table.query->body)
                         ? errors::kRecursionWithoutAnchor
                         : errors::kRecursionWithoutUnion,
                     "Recursive Common Table Expression '{}' should be a UNION that starts with "
                     "a non-recursive query block",
                     table.name);
  }
  if (is_nullable || state_.block_depth != recursive.depth || ++recursive.reference_count > 1) {
    return MakeError(errors::kInvalidRecursiveReference,
                     "In recursive query block of Recursive Common Table Expression '{}', the "
                     "recursive table must be referenced only once, and neither in a subquery "
                     "nor on the nullable side of an outer join",
                     table.name);
  }
  BoundFrom from{.aliases = {{"", alias}}};
  for (ScopeColumn column : recursive.columns) {
    column.table_alias = alias;
    from.columns.Add(std::move(column));
  }
  return from;
}

StatusOr<LogicalQueryPointer> CommonTableBinder::BindRecursion(const sql::CommonTable& table,
                                                               Scope* outer) {
  const sql::Query& query = *table.query;
  RecursiveTable recursive{.definition = &table, .depth = state_.block_depth + 1};
  recursive_tables_.push_back(&recursive);
  const auto* operation = std::get_if<sql::SetOperation>(&query.body);
  if (operation == nullptr || operation->kind != sql::SetOperation::Kind::kUnion) {
    TL_ASSIGN_OR_RETURN(LogicalQueryPointer bound, queries_.BindQuery(query, outer));
    recursive_tables_.pop_back();
    return bound;
  }

  // The first operand gives the types of the previous row. Further anchors can add to their scale.
  const WithScope with_scope(*this, query.with, outer);
  const Slot first_slot = statement_.slots.size();
  std::vector<LogicalQueryPointer> anchors(1);
  TL_ASSIGN_OR_RETURN(anchors[0], queries_.BindQuery(*operation->operands[0], outer));
  plan::Slots previous_slots;
  for (Output& output : anchors[0]->outputs) {
    const size_t i = previous_slots.size();
    const std::string& name = i < table.columns.size() ? table.columns[i] : output.column.name;
    if (output.column.type.id == TypeId::kNull) {
      output.column.type = DataType::Varchar(0, Collation::kBinary);
    }
    output.column.type = RemoveBooleanWidth(output.column.type).WithNullable(true);
    previous_slots.push_back(statement_.slots.Add(output.column.type, table.name + "." + name));
    recursive.columns.push_back(
        {.name = name, .value = statement_.slots.MakeReference(previous_slots.back())});
  }
  std::vector<LogicalQueryPointer> steps;
  for (size_t i = 1; i < operation->operands.size(); ++i) {
    recursive.reference_count = 0;
    TL_ASSIGN_OR_RETURN(LogicalQueryPointer operand,
                        queries_.BindQuery(*operation->operands[i], outer));
    if (recursive.reference_count > 0 && (operand->is_grouped || !operand->windows.empty() ||
                                          operand->is_distinct || operand->limit)) {
      return MakeError(errors::kAggregateInRecursion,
                       "Recursive Common Table Expression '{}' can contain no aggregation, window "
                       "function, DISTINCT or LIMIT in a recursive query block",
                       table.name);
    }
    // As in MySQL, the clause belongs to the last block.
    if (i + 1 == operation->operands.size())
      TL_RETURN_IF_ERROR(ApplyLocking(query.locking, *operand, state_));
    const bool is_anchor = recursive.reference_count == 0 && steps.empty();
    for (size_t j = 0; is_anchor && j < std::min(previous_slots.size(), operand->outputs.size());
         ++j) {
      const DataType previous = statement_.slots.GetType(previous_slots[j]);
      const DataType& type = operand->outputs[j].column.type;
      if (type.id != previous.id || type.scale <= previous.scale) continue;
      previous_slots[j] = statement_.slots.Add(MergeTypes(previous, type).WithNullable(true),
                                               statement_.slots.GetName(previous_slots[j]));
      recursive.columns[j].value = statement_.slots.MakeReference(previous_slots[j]);
    }
    (recursive.reference_count > 0 ? steps : anchors).push_back(std::move(operand));
  }
  recursive_tables_.pop_back();

  TL_ASSIGN_OR_RETURN(BoundFrom from, set_operations_.BindAppend(anchors));
  auto bound = std::make_shared<LogicalQuery>();
  bound->is_distinct = steps.empty() && !operation->is_all;
  if (!steps.empty()) {
    if (!query.order_by.empty()) return MakeUnsupportedError("ORDER BY over a recursive UNION");
    Source& source = *from.group.sources[0];
    for (size_t i = 0; i < previous_slots.size(); ++i) {
      const DataType& type = statement_.slots.GetType(*source.slots.nth(i));
      if (!HaveSameKeyEncoding(type, statement_.slots.GetType(previous_slots[i]))) {
        return MakeUnsupportedError("non-recursive blocks of different types in a recursive UNION");
      }
    }
    source.kind = Source::Kind::kRecursion;
    source.is_distinct = !operation->is_all;
    source.previous_slots = std::move(previous_slots);
    for (LogicalQueryPointer& step : steps) {
      TL_ASSIGN_OR_RETURN(source.steps.emplace_back(),
                          MakeStep(std::move(step), source.slots, statement_.slots,
                                   state_.context.settings.is_strict));
    }
  }
  Scope scope{.parent = outer, .query = bound.get()};
  queries_.SelectAll(std::move(from), scope);
  TL_RETURN_IF_ERROR(queries_.BindOrderAndLimit(query.order_by, query.limit, scope));
  AddBlock(query, bound, first_slot);
  return bound;
}

}  // namespace twinleaf::binder
