// Plans UPDATE and DELETE, and binds what every written row is subject to.

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "expression/coercion/coercion.h"
#include "optimizer/access_path/access_path.h"
#include "optimizer/join_order/row_estimates.h"
#include "optimizer/rewrite/join_simplification.h"
#include "planner/statement_planner.h"
#include "planner/writes/safe_updates.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

// Unique keys are checked row by row, so the result of an UPDATE of one depends on the order of its
// rows. So does a DELETE from a table that references itself. Returns the order in which a single
// server would find them: that of the changed key if only that key is searched, or else that of the
// primary key. Returns none if no order matters.
std::vector<plan::SortKey> ChooseWriteOrder(const JoinGroup& from,
                                            const plan::WriteTarget& target) {
  const auto source = std::ranges::find_if(from.sources, [&](const SourcePointer& item) {
    return item->kind == Source::Kind::kTable && item->first_slot == target.row[0];
  });
  if (source == from.sources.end()) return {};
  const catalog::Table& table = *target.table;
  const auto is_assigned = [&](uint32_t position) { return target.AssignsColumn(position); };
  const ExpressionList conjuncts =
      optimizer::FindUsableConjuncts(from.conditions, Subtract(from.GetSlots(), (*source)->slots));
  const auto is_searched = [&](uint32_t index) {
    return !optimizer::FindIndexRanges(**source, index, conjuncts).empty();
  };

  std::optional<uint32_t> ordering_index;
  for (uint32_t i = 0; i < table.indexes.size() && ordering_index.value_or(0) == 0; ++i) {
    const catalog::Index& index = table.indexes[i];
    const bool spans_partitions =
        index.is_global || std::ranges::any_of(table.shard_key, is_assigned);
    if ((i == 0 || index.is_unique) && index.state == catalog::SchemaState::kPublic &&
        spans_partitions &&
        std::ranges::any_of(index.columns, is_assigned, &catalog::IndexColumn::position)) {
      ordering_index = is_searched(i) && !is_searched(0) ? i : 0;
    }
  }
  if (target.assignments.empty() && table.ReferencesItself()) ordering_index = 0;
  std::vector<plan::SortKey> keys;
  if (!ordering_index) return keys;
  for (const catalog::IndexColumn& column : table.indexes[*ordering_index].columns) {
    keys.push_back({target.row[column.position]});
  }
  return keys;
}

// Returns whether an assignment of `target` reads the column of an earlier one.
bool ReadsAssignedColumn(const plan::WriteTarget& target) {
  SlotSet assigned_slots;
  for (const plan::Assignment& assignment : target.assignments) {
    if (ReadsAny(assignment.value, assigned_slots)) return true;
    assigned_slots.insert(target.row[assignment.column]);
  }
  return false;
}

// Returns the conditions of `from` that read only `source`, once its columns replace those that
// equal them.
ExpressionList DeriveOwnConditions(const Source& source, const JoinGroup& from) {
  std::map<Slot, Expression> own_columns;
  ExpressionList conditions;
  for (const Expression& condition : from.conditions) {
    const ExpressionList& operands = condition->arguments();
    if (!condition->IsCall(FunctionId::kEqual) || !std::ranges::all_of(operands, IsColumn)) {
      conditions.push_back(condition);
      continue;
    }
    for (size_t side = 0; side < 2; ++side) {
      if (source.slots.contains(operands[side]->index()))
        own_columns[operands[1 - side]->index()] = operands[side];
    }
  }
  ExpressionList rewritten;
  for (Expression& condition : conditions) {
    condition = expression::Rewrite(condition, [&](const Expression& node) {
                  return IsColumn(node) && !source.slots.contains(node->index())
                             ? own_columns[node->index()]
                             : nullptr;
                }).value_or(condition);
    if (std::ranges::none_of(
            rewritten, [&](const Expression& other) { return IsSameValue(other, condition); }))
      rewritten.push_back(condition);
  }
  return optimizer::FindUsableConjuncts(rewritten, Subtract(from.GetSlots(), source.slots));
}

bool HasLimit(const SourcePointer& source) {
  return source->query != nullptr && source->query->limit && !source->is_subquery;
}

// MySQL swaps the sides of such a join.
bool HasRightJoin(const sql::TableReference& tables) {
  return tables.kind == sql::TableReference::Kind::kJoin &&
         (tables.join_kind == sql::JoinKind::kRight || HasRightJoin(*tables.left) ||
          HasRightJoin(*tables.right));
}

// Returns whether `tables` has an inner join with a derived table without FROM.
bool HasConstantRow(const sql::TableReference& tables) {
  if (tables.kind == sql::TableReference::Kind::kJoin) {
    return (tables.join_kind != sql::JoinKind::kRight && HasConstantRow(*tables.left)) ||
           (tables.join_kind != sql::JoinKind::kLeft && !tables.is_straight &&
            HasConstantRow(*tables.right));
  }
  const auto* select =
      tables.query != nullptr ? std::get_if<sql::Select>(&tables.query->body) : nullptr;
  return select != nullptr && select->from == nullptr;
}

// Returns the source with which a single server would start: the one with the fewest rows by its
// own conditions, and among those the first one whose lookup by the others gains least.
const Source* FindFirstSource(JoinGroup from) {
  optimizer::SimplifyJoins(from);
  const Source* first = nullptr;
  std::pair<double, bool> best_rank;
  for (const SourcePointer& source : from.sources) {
    if (source->kind == Source::Kind::kOuterJoin || !source->earlier_slots.empty()) continue;
    // No condition moves below a limit. Such a table ranks just after the lookups of one key.
    constexpr double kLimitedRowCount = 2000;
    const double row_count =
        HasLimit(source) ? kLimitedRowCount
                         : optimizer::EstimateRows(*source, DeriveOwnConditions(*source, from), {});
    const bool has_key_lookup =
        source->kind == Source::Kind::kTable &&
        std::ranges::any_of(source->table->indexes, [&](const catalog::Index& index) {
          return optimizer::IsUniqueKeyFixed(index, *source, from.conditions);
        });
    const std::pair rank(row_count, has_key_lookup);
    if (first == nullptr || rank < best_rank) {
      first = source.get();
      best_rank = rank;
    }
  }
  return first;
}

size_t CountSources(const JoinGroup& group, const catalog::Table& table) {
  size_t count = 0;
  for (const SourcePointer& source : group.sources) {
    count += source->table.get() == &table ? 1 : CountSources(source->group, table);
  }
  return count;
}

// MySQL updates the first table of a join as it reads it, with assignments from left to right,
// unless the join reads it again. It computes the values for all other tables from the old rows.
bool IsUpdatedDuringJoin(const Source& source, const JoinGroup& from) {
  return FindFirstSource(from) == &source && CountSources(from, *source.table) == 1;
}

// Returns whether the conditions of `from` fix a unique key of `source` without its other tables.
bool HasConstantKey(const Source& source, const JoinGroup& from) {
  const ExpressionList own_conditions =
      optimizer::FindUsableConjuncts(from.conditions, Subtract(from.GetSlots(), source.slots));
  return std::ranges::any_of(source.table->indexes, [&](const catalog::Index& index) {
    return optimizer::IsUniqueKeyFixed(index, source, own_conditions);
  });
}

bool IsReadByOuterJoin(const SlotSet& slots, const JoinGroup& group) {
  return std::ranges::any_of(group.sources, [&](const SourcePointer& source) {
    return std::ranges::any_of(
               source->group.conditions,
               [&](const Expression& condition) { return ReadsAny(condition, slots); }) ||
           IsReadByOuterJoin(slots, source->group);
  });
}

// Returns whether outer or straight joins make MySQL start with `source` and update each row at
// once, whichever index it chooses. It defers the update if a join condition reads one of
// `assigned_slots`, or if the row can move in the scanned index.
bool IsFirstInEveryPlan(const Source& source, const SlotSet& assigned_slots, JoinGroup from) {
  optimizer::SimplifyJoins(from);
  const auto can_be_first = [&](const SourcePointer& other) {
    return other.get() != &source && other->kind != Source::Kind::kOuterJoin &&
           other->earlier_slots.empty();
  };
  // IN and EXISTS become semi-joins, which can come first. Their negations become anti-joins.
  const auto can_defer_update = [&](const Expression& condition) {
    const bool is_join =
        !Subtract(GetSlots(condition), source.slots).empty() ||
        (condition->IsCall(FunctionId::kNot) && condition->HasAny(expression::kUsesSubqueries));
    return condition->kind() == ExpressionKind::kSubquery ||
           (is_join && ReadsAny(condition, assigned_slots));
  };
  if (std::ranges::any_of(from.sources, can_be_first) ||
      std::ranges::any_of(from.conditions, can_defer_update) ||
      IsReadByOuterJoin(assigned_slots, from)) {
    return false;
  }
  const ExpressionList conditions = DeriveOwnConditions(source, from);
  const auto is_assigned = [&](const catalog::IndexColumn& part) {
    return assigned_slots.contains(source.first_slot + part.position);
  };
  Source unhinted = source;
  for (uint32_t index = 0; index < source.table->indexes.size(); ++index) {
    const catalog::Index& definition = source.table->indexes[index];
    if (definition.state != catalog::SchemaState::kPublic ||
        std::ranges::none_of(definition.columns, is_assigned))
      continue;
    unhinted.usable_indexes = {index};
    if (index == 0 || !optimizer::FindIndexRanges(unhinted, index, conditions).empty())
      return false;
  }
  return true;
}

// The tables after that first table read its new row. A wrong guess of that table would lose the
// amount of a transfer, so this applies only if every plan of MySQL starts with it, and its
// assignments precede their readers. Its target then moves to the front. `sources` has an element
// for each of `targets`, and `early_reads` has the slots that are read before their assignment.
void ShareFirstTarget(std::span<Source* const> sources, const JoinGroup& from, bool has_right_join,
                      const SlotSet& early_reads, std::vector<plan::WriteTarget>& targets) {
  for (size_t first = 0; first < targets.size() && targets.size() > 1; ++first) {
    const Source& source = *sources[first];
    SlotSet assigned_slots;
    for (const plan::Assignment& assignment : targets[first].assignments)
      assigned_slots.insert(targets[first].row[assignment.column]);
    for (const plan::Assignment& assignment : targets[first].automatic_assignments) {
      if (source.table->columns[assignment.column].IsGenerated())
        assigned_slots.insert(targets[first].row[assignment.column]);
    }
    const auto reads_new_row = [&](const plan::WriteTarget& target) {
      return target.row[0] != source.first_slot &&
             (has_right_join || target.row[0] > source.first_slot) &&
             std::ranges::any_of(target.assignments, [&](const plan::Assignment& assignment) {
               return ReadsAny(assignment.value, assigned_slots);
             });
    };
    if (std::ranges::none_of(targets, reads_new_row) ||
        !Intersect(early_reads, source.slots).empty() || !IsUpdatedDuringJoin(source, from)) {
      continue;
    }
    const bool is_constant_row = !has_right_join && HasConstantKey(source, from);
    if (!is_constant_row && !IsFirstInEveryPlan(source, assigned_slots, from)) continue;
    for (plan::WriteTarget& target : targets) target.reads_first_target = reads_new_row(target);
    if (first != 0) std::swap(targets[0], targets[first]);
    return;
  }
}

Status CheckJoinHasNoLimit(const sql::TableReference& tables,
                           const std::vector<sql::OrderItem>& order, const sql::Limit& limit) {
  if (tables.kind != sql::TableReference::Kind::kJoin || (order.empty() && !limit.count)) {
    return OkStatus();
  }
  return MakeError(errors::kIncorrectUsage, "Incorrect usage of a multiple-table statement and {}",
                   order.empty() ? "LIMIT" : "ORDER BY");
}

// Adds the slots that the conditions and the lateral sources of `group` read.
void CollectJoinSlots(const logical::JoinGroup& group, SlotSet* slots) {
  for (const Expression& condition : group.conditions) CollectSlots(condition, slots);
  for (const SourcePointer& source : group.sources) {
    AddAll(source->lateral_slots, slots);
    CollectJoinSlots(source->group, slots);
  }
}

}  // namespace

Status StatementPlanner::PlanModify(const LogicalQuery& query, plan::Modify modify) {
  SlotSet read_slots;
  CollectJoinSlots(query.from, &read_slots);
  for (const OrderKey& key : query.order) CollectSlots(key.value, &read_slots);
  SlotSet required;
  for (const plan::WriteTarget& target : modify.targets) {
    TL_RETURN_IF_ERROR(writes_.CheckSubqueryTables(*target.table));
    required.insert(target.row.begin(), target.row.end());
    for (const plan::Assignment& item : target.assignments) CollectSlots(item.value, &read_slots);
  }
  // An outer join is one source, and a merged derived table without FROM is none.
  modify.has_joins = query.from.sources.size() != 1 ||
                     query.from.sources[0]->kind != Source::Kind::kTable ||
                     !logical_.subqueries.empty();
  // As in MySQL, a DELETE with a join needs SELECT on all of its tables.
  const bool is_joined_delete = modify.is_delete && query.from.sources.size() > 1;
  for (const SourcePointer& source : query.from.sources) {
    if (is_joined_delete || !source->is_written || !Intersect(source->slots, read_slots).empty()) {
      continue;
    }
    // A statement that reads no column of a target needs no SELECT privilege on it.
    const catalog::Table& table = *source->table;
    if (std::ranges::count(result_.source_table_ids, table.id) != 1) continue;
    std::erase(result_.table_uses, TableUse{table.database, table.name, TableOperation::kSelect});
  }
  if (context_.refuses_unrestricted_writes) {
    result_.is_unrestricted_write = IsUnrestrictedWrite(query, logical_, context_);
    result_.is_cacheable = false;
  }
  logical_.default_lock = plan::RowLock{access::LockMode::kShared};
  TL_ASSIGN_OR_RETURN(modify.source, planner_.PlanRoot(query));
  const auto* remote = std::get_if<plan::Remote>(&modify.source->operation);
  if (query.order.empty() && (remote == nullptr || remote->route.SpansPartitions())) {
    if (std::vector<plan::SortKey> keys = ChooseWriteOrder(query.from, modify.targets[0]);
        !keys.empty()) {
      modify.source = MakeNode(plan::Sort{.input = modify.source, .keys = std::move(keys)});
    }
  }
  auto& body = result_.statement.body.emplace<plan::Modify>(std::move(modify));
  return Finish(query, &body.source, std::move(required), body.targets);
}

Status StatementPlanner::Plan(const sql::UpdateStatement& update) {
  if (update.is_ignore) binder_.expressions().AllowImplicitDefaults();
  TL_RETURN_IF_ERROR(CheckJoinHasNoLimit(*update.tables, update.order_by, update.limit));
  const binder::CommonTableBinder::WithScope with_scope(binder_.common_tables(), update.with,
                                                        nullptr);
  TL_ASSIGN_OR_RETURN(binder::BoundFrom from, binder_.tables().BindFrom(*update.tables, nullptr));
  LogicalQuery query{.from = std::move(from.group)};
  binder::Scope scope{.columns = std::move(from.columns), .query = &query};
  plan::Modify modify{.is_ignore = update.is_ignore};
  SlotSet early_reads;
  TL_ASSIGN_OR_RETURN(const std::vector<Source*> sources,
                      writes_.BindUpdateTargets(update.assignments, scope, modify, &early_reads));
  TL_RETURN_IF_ERROR(binder_.queries().BindWhere(update.where, scope));
  const auto starts_with_derived_row = [&] {
    return HasConstantRow(*update.tables) ||
           std::ranges::any_of(query.from.sources, [&](const SourcePointer& source) {
             if (!HasLimit(source) || !source->earlier_slots.empty()) return false;
             result_.is_cacheable = false;
             return optimizer::HasAtMostOneRow(*source->query, context_.parameters);
           });
  };
  for (size_t i = 0; i < sources.size(); ++i) {
    modify.targets[i].reads_old_values =
        update.tables->kind == sql::TableReference::Kind::kJoin &&
        ReadsAssignedColumn(modify.targets[i]) &&
        (!IsUpdatedDuringJoin(*sources[i], query.from) || starts_with_derived_row());
  }
  if (sources.size() > 1 && !starts_with_derived_row())
    ShareFirstTarget(sources, query.from, HasRightJoin(*update.tables), early_reads,
                     modify.targets);
  TL_RETURN_IF_ERROR(binder_.queries().BindOrderAndLimit(update.order_by, update.limit, scope));
  return PlanModify(query, std::move(modify));
}

Status StatementPlanner::Plan(const sql::DeleteStatement& deletion) {
  TL_RETURN_IF_ERROR(CheckJoinHasNoLimit(*deletion.tables, deletion.order_by, deletion.limit));
  const binder::CommonTableBinder::WithScope with_scope(binder_.common_tables(), deletion.with,
                                                        nullptr);
  TL_ASSIGN_OR_RETURN(binder::BoundFrom from, binder_.tables().BindFrom(*deletion.tables, nullptr));
  LogicalQuery query{.from = std::move(from.group)};
  binder::Scope scope{.columns = std::move(from.columns), .query = &query};
  plan::Modify modify{.is_delete = true, .is_ignore = deletion.is_ignore};
  TL_RETURN_IF_ERROR(writes_.BindDeleteTargets(
      deletion.targets.empty() ? from.aliases : deletion.targets, scope, modify));
  TL_RETURN_IF_ERROR(binder_.queries().BindWhere(deletion.where, scope));
  TL_RETURN_IF_ERROR(binder_.queries().BindOrderAndLimit(deletion.order_by, deletion.limit, scope));
  return PlanModify(query, std::move(modify));
}

}  // namespace twinleaf::planner
