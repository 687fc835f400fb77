#include "optimizer/rewrite/common_tables.h"

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <utility>

#include "expression/json_table.h"
#include "logical/functional_dependence.h"
#include "logical/traversal.h"
#include "optimizer/access_path/access_path.h"
#include "optimizer/rewrite/limit_ties.h"

namespace twinleaf::optimizer {
namespace {

// Gives `path` and its nested paths an ordinality column, and adds those to `keys` so that they
// sort the rows in document order.
void AddOrdinalityColumns(expression::JsonTableColumn& path, Source& source, SlotTable& slots,
                          ExpressionList* keys) {
  expression::JsonTableColumn ordinality{.name = "ordinality"};
  ordinality.kind = expression::JsonTableColumn::Kind::kOrdinality;
  ordinality.type = DataType::Integer(TypeId::kInt, /*is_unsigned=*/true).WithNullable(true);
  ordinality.slot = slots.Add(ordinality.type, source.alias + " ordinality");
  source.slots.insert(ordinality.slot);
  source.json_table.slots.push_back(ordinality.slot);
  keys->push_back(slots.MakeReference(ordinality.slot));
  // The rows of a nested path have NULL in the columns of its later siblings, which sorts first.
  for (expression::JsonTableColumn& child : std::views::reverse(path.columns)) {
    if (!child.columns.empty()) AddOrdinalityColumns(child, source, slots, keys);
  }
  path.columns.push_back(std::move(ordinality));
}

// Adds the columns that identify a row of `group`.
void CollectRowKeys(const JoinGroup& group, SlotTable& slots, ExpressionList* keys) {
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    if (source->kind == Source::Kind::kOuterJoin) {
      CollectRowKeys(source->group, slots, keys);
      for (const SourcePointer& inner : source->group.sources)
        source->slots.insert(inner->slots.begin(), inner->slots.end());
    } else if (source->kind == Source::Kind::kJsonTable) {
      auto path = std::make_shared<expression::JsonTableColumn>(*source->json_table.definition);
      AddOrdinalityColumns(*path, *source, slots, keys);
      source->json_table.definition = std::move(path);
    } else if (source->kind == Source::Kind::kTable) {
      for (const catalog::IndexColumn& part : source->table->GetPrimaryIndex().columns)
        keys->push_back(slots.MakeReference(source->first_slot + part.position));
    } else {
      for (const Slot slot : source->slots) keys->push_back(slots.MakeReference(slot));
    }
  }
}

bool IsGroupKey(const Expression& value, const LogicalQuery& query) {
  return std::ranges::any_of(query.group_keys,
                             [&](const Expression& key) { return IsSameValue(key, value); });
}

// Calls `rewrite` for each expression of `query` that runs after its grouping.
Status RewriteGroupReaders(LogicalQuery& query, absl::FunctionRef<Status(Expression&)> rewrite) {
  for (Output& output : query.outputs) TL_RETURN_IF_ERROR(rewrite(output.value));
  if (query.having != nullptr) TL_RETURN_IF_ERROR(rewrite(query.having));
  for (OrderKey& key : query.order) TL_RETURN_IF_ERROR(rewrite(key.value));
  for (LogicalWindow& window : query.windows) {
    for (Expression& key : window.partition_keys) TL_RETURN_IF_ERROR(rewrite(key));
    for (OrderKey& key : window.order_keys) TL_RETURN_IF_ERROR(rewrite(key.value));
    for (plan::WindowFunction& function : window.functions) {
      for (Expression& argument : function.arguments) TL_RETURN_IF_ERROR(rewrite(argument));
      if (function.aggregate == nullptr) continue;
      expression::AggregateCall call = function.aggregate->call();
      for (Expression& argument : call.arguments) TL_RETURN_IF_ERROR(rewrite(argument));
      TL_ASSIGN_OR_RETURN(function.aggregate, MakeAggregate(std::move(call)));
    }
  }
  return OkStatus();
}

// Makes `query` read each column that can differ within a group, as in ANY_VALUE(), from an
// aggregate instead of the group's first row. MakeReproducible() then decides its row.
Status ChooseGroupRows(LogicalQuery& query, SlotTable& slots) {
  const SlotSet varying = FindVaryingSlots(query, query.rollup.has_value());
  std::map<Slot, Slot> chosen_slots;
  const auto replace_column = [&](const Expression& node) -> Expression {
    if (node->kind() == ExpressionKind::kSubquery || IsGroupKey(node, query)) return node;
    if (!IsColumn(node) || !varying.contains(node->index())) return nullptr;
    const auto [chosen, is_new] = chosen_slots.try_emplace(node->index());
    const std::string name = "chosen " + std::string(slots.GetName(node->index()));
    if (is_new) chosen->second = slots.Add(slots.GetType(node->index()).WithNullable(true), name);
    return expression::MakeColumn(chosen->second, node->type(), name, node->coercibility());
  };
  TL_RETURN_IF_ERROR(RewriteGroupReaders(query, [&](Expression& value) -> Status {
    TL_ASSIGN_OR_RETURN(value, expression::Rewrite(value, replace_column));
    return OkStatus();
  }));
  for (const auto& [slot, chosen_slot] : chosen_slots) {
    expression::AggregateCall call{.function = expression::FunctionId::kAnyValue,
                                   .arguments = {slots.MakeReference(slot)}};
    TL_ASSIGN_OR_RETURN(expression::AggregatePtr function, MakeAggregate(std::move(call)));
    query.aggregates.push_back({chosen_slot, std::move(function)});
  }
  return OkStatus();
}

// Returns whether no two rows of `query` are equal in its sort keys.
bool HasTotalOrder(const LogicalQuery& query) {
  const auto is_sort_key = [&](const Expression& value) {
    return std::ranges::any_of(query.order,
                               [&](const OrderKey& key) { return IsSameValue(key.value, value); });
  };
  if (query.is_grouped) return std::ranges::all_of(query.group_keys, is_sort_key);
  if (query.from.sources.size() != 1 || query.from.sources[0]->kind != Source::Kind::kTable)
    return query.from.sources.empty();
  const Source& source = *query.from.sources[0];
  return std::ranges::all_of(source.table->GetPrimaryIndex().columns, [&](const auto& part) {
    const Slot slot = source.first_slot + part.position;
    return is_sort_key(expression::MakeColumn(slot, source.table->columns[part.position].type)) ||
           IsFixed(slot, source, query.from.conditions);
  });
}

Status RemoveOrderDependence(LogicalQuery& query, SlotTable& slots) {
  if (query.limit && !HasTotalOrder(query)) BreakLimitTies(query, slots);
  const auto has_equal_texts = [](const Expression& key) {
    return logical::HasEqualTexts(key->type());
  };
  query.has_reproducible_keys =
      std::ranges::any_of(query.group_keys, has_equal_texts) ||
      (query.is_distinct && std::ranges::any_of(query.outputs, has_equal_texts, &Output::value));
  ExpressionList row_keys;
  // The rows of a sorted derived table keep its order.
  const bool is_sorted = query.from.HasOrderedSource();
  if (!is_sorted && (query.is_grouped || !query.windows.empty()))
    CollectRowKeys(query.from, slots, &row_keys);
  if (query.is_grouped && !is_sorted) TL_RETURN_IF_ERROR(ChooseGroupRows(query, slots));
  for (plan::AggregateOutput& aggregate : query.aggregates) {
    TL_ASSIGN_OR_RETURN(aggregate.function, MakeReproducible(aggregate.function, row_keys));
  }
  for (LogicalWindow& window : query.windows) {
    // No condition is pushed below a window without keys, so its plans are equal.
    const bool has_keys = !window.partition_keys.empty() || !window.order_keys.empty();
    if (!is_sorted && has_keys && !query.rollup)
      window.tie_breakers = query.is_grouped ? query.group_keys : row_keys;
    // The rows then have one order, so MIN and MAX can return the first of equal texts, as in
    // MySQL.
    const bool has_total_order =
        !window.tie_breakers.empty() && std::ranges::none_of(window.tie_breakers, has_equal_texts);
    for (plan::WindowFunction& function : window.functions) {
      if (function.aggregate == nullptr) continue;
      const expression::FunctionId id = function.aggregate->call().function;
      const bool is_extreme =
          id == expression::FunctionId::kMin || id == expression::FunctionId::kMax;
      if (has_total_order && is_extreme) continue;
      TL_ASSIGN_OR_RETURN(function.aggregate, MakeReproducible(function.aggregate, {}));
    }
  }
  return OkStatus();
}

// ChooseGroupRows() cannot change the slots that a subquery reads.
bool HasSubqueryOfUngroupedColumn(const LogicalQuery& query) {
  if (!query.is_grouped || query.subquery_inputs.empty()) return false;
  const SlotSet varying = FindVaryingSlots(query, query.rollup.has_value());
  return std::ranges::any_of(query.subquery_inputs, [&](const Expression& input) {
    return ReadsAny(input, varying) && !IsGroupKey(input, query);
  });
}

// Such a list keeps the first of the texts that are equal.
bool HasListOfDistinctTexts(const LogicalQuery& query) {
  return std::ranges::any_of(query.aggregates, [](const plan::AggregateOutput& aggregate) {
    const expression::AggregateCall& call = aggregate.function->call();
    return call.function == expression::FunctionId::kGroupConcat && call.distinct &&
           std::ranges::any_of(call.arguments, [](const Expression& argument) {
             return logical::HasEqualTexts(argument->type());
           });
  });
}

bool MustRunOnce(const logical::CommonBlock& block) {
  const LogicalQuery& query = *block.copies[0];
  if (block.is_correlated || query.outputs.empty()) return false;
  // A join can start even a single reference again, which could then skip other rows.
  if (block.skips_locked_rows && query.limit) return true;
  return block.copies.size() > 1 &&
         (query.is_volatile || (query.limit && !HasTotalOrder(query)) ||
          HasSubqueryOfUngroupedColumn(query) || HasListOfDistinctTexts(query));
}

// Gives the tables of `shared` the locks that a locking clause has put on those of its `copy`.
void MergeLocks(const LogicalQuery& copy, const LogicalQuery& shared) {
  const std::vector<Source*> copied_tables = ListTables(copy);
  const std::vector<Source*> tables = ListTables(shared);
  for (size_t i = 0; i < std::min(tables.size(), copied_tables.size()); ++i) {
    const std::optional<plan::RowLock> lock = copied_tables[i]->lock;
    std::optional<plan::RowLock>& merged = tables[i]->lock;
    if (!lock) continue;
    if (!merged) merged = lock;
    if (lock->mode == access::LockMode::kExclusive) merged->mode = lock->mode;
  }
}

// Replaces each of `copies` by a query that reads its outputs from one run of the block.
void ShareRows(const std::vector<LogicalQueryPointer>& copies, SlotTable& slots) {
  // A query that inherits the order of a copy has added the sort keys to its outputs.
  const auto count_outputs = [](const LogicalQueryPointer& copy) { return copy->outputs.size(); };
  const auto shared =
      std::make_shared<LogicalQuery>(**std::ranges::max_element(copies, {}, count_outputs));
  for (Output& output : shared->outputs) {
    output.column.type = slots.GetType(output.slot).WithNullable(output.column.type.nullable);
    output.slot = slots.Add(output.column.type, "shared " + output.column.name);
  }
  for (const LogicalQueryPointer& copy : copies) {
    MergeLocks(*copy, *shared);
    LogicalQuery reader{.from = {{MakeDerivedSource(shared)}}, .outputs = std::move(copy->outputs)};
    reader.from.sources[0]->is_read_once = true;
    for (size_t i = 0; i < reader.outputs.size(); ++i)
      reader.outputs[i].value = MakeOutputReference(shared->outputs[i]);
    *copy = std::move(reader);
  }
}

}  // namespace

Status UnifyCommonTables(LogicalStatement& statement) {
  const std::vector<logical::CommonBlock> blocks = std::exchange(statement.common_blocks, {});
  std::vector<const logical::CommonBlock*> shared_blocks;
  for (const logical::CommonBlock& block : blocks) {
    if (MustRunOnce(block)) {
      shared_blocks.push_back(&block);
    } else if (block.copies.size() > 1) {
      for (const LogicalQueryPointer& copy : block.copies)
        TL_RETURN_IF_ERROR(RemoveOrderDependence(*copy, statement.slots));
    }
  }
  // This comes last because the blocks of nested common tables have copies in common.
  for (const logical::CommonBlock* block : shared_blocks) ShareRows(block->copies, statement.slots);
  return OkStatus();
}

}  // namespace twinleaf::optimizer
