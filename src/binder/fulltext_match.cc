#include "binder/fulltext_match.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "binder/expression_binder.h"
#include "binder/literals.h"
#include "expression/fulltext/fulltext_functions.h"
#include "types/conversion.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;

StatusOr<uint32_t> FindFulltextIndex(std::span<const ScopeColumn> columns) {
  const catalog::Table* table = columns[0].table.get();
  for (const ScopeColumn& column : columns) {
    if (table == nullptr || column.table.get() != table ||
        column.table_alias != columns[0].table_alias)
      return MakeError(errors::kInvalidArgument, "Incorrect arguments to MATCH");
  }
  for (uint32_t position = 0; position < table->indexes.size(); ++position) {
    const catalog::Index& index = table->indexes[position];
    if (index.is_fulltext && !index.is_hidden && !index.is_invisible &&
        index.columns.size() == columns.size() &&
        std::ranges::all_of(index.columns, [&](const catalog::IndexColumn& part) {
          return std::ranges::count(columns, part.position, &ScopeColumn::position) != 0;
        })) {
      return position;
    }
  }
  return MakeError(errors::kNoMatchingFulltextIndex,
                   "Can't find FULLTEXT index matching the column list");
}

// Returns a subquery for the document counts of `search` in all partitions.
StatusOr<Expression> AddCountingSubquery(const catalog::TablePointer& table,
                                         plan::FulltextSearch search, ClusterVersion active_version,
                                         LogicalStatement& statement) {
  SlotTable& slots = statement.slots;
  auto source = std::make_shared<Source>();
  source->alias = table->name;
  source->table = table;
  source->first_slot = slots.size();
  for (const catalog::Column& column : table->columns)
    source->slots.insert(slots.Add(column.type, column.name));
  source->key_slot = slots.Add(DataType::Text(), "document counts");
  source->has_index_hints = true;  // No materialized view can replace it.
  source->counted_search = std::move(search);

  // Earlier releases have no aggregate with running sums, so all partitions' counts are collected.
  const FunctionId function = active_version >= cluster_version::kSafetyFixes
                                  ? FunctionId::kFulltextCounts
                                  : FunctionId::kJsonArrayagg;
  TL_ASSIGN_OR_RETURN(
      expression::AggregatePtr list,
      expression::MakeAggregate(
          {.function = function, .arguments = {slots.MakeReference(*source->key_slot)}}));
  const Slot list_slot = slots.Add(list->type(), "counts of partitions");
  TL_ASSIGN_OR_RETURN(Expression sums,
                      MakeCall(FunctionId::kFulltextCounts, {slots.MakeReference(list_slot)}));
  auto query =
      std::make_shared<LogicalQuery>(LogicalQuery{.from = {.sources = {std::move(source)}},
                                                  .is_grouped = true,
                                                  .aggregates = {{list_slot, std::move(list)}}});
  AddOutput(std::move(sums), {.name = "counts"}, {}, *query, slots);
  const Expression value = MakeOutputReference(query->outputs[0]);
  statement.subqueries.push_back({.query = std::move(query), .value = value});
  return expression::MakeSubquery(statement.subqueries.size() - 1, value->type().WithNullable(true),
                                  {});
}

// Returns the test of whether the search of `relevance` finds the row.
StatusOr<Expression> MakeMatchTest(const Expression& relevance) {
  ExpressionList arguments = relevance->arguments();
  arguments[fulltext::kCountsArgument] = MakeConstant(Value::Null());
  return MakeCall(FunctionId::kFulltextMatch, std::move(arguments));
}

// Returns whether the search can have the operator < or ~, so that a found row can have the
// `relevance` 0.
bool MayLowerRelevance(const Expression& relevance, BindingState& state) {
  const ExpressionList& arguments = relevance->arguments();
  if ((arguments[fulltext::kModeArgument]->constant().GetInt() & fulltext::kBooleanMode) == 0)
    return false;
  const std::optional<Value> text =
      EvaluateWhileBinding(arguments[fulltext::kSearchArgument], state);
  return !text || (text->kind() == ValueKind::kString &&
                   text->GetString().find_first_of("<~") != std::string_view::npos);
}

}  // namespace

StatusOr<Expression> BindMatch(const sql::Expression& node, Scope& scope,
                               ExpressionBinder& expressions, BindingState& state) {
  if (state.context.catalog == nullptr) return MakeUnsupportedError("MATCH in a table definition");
  std::vector<ScopeColumn> columns;
  for (const sql::ExpressionPointer& column :
       std::span(node.arguments).first(node.arguments.size() - 1)) {
    TL_ASSIGN_OR_RETURN(columns.emplace_back(), ResolveColumn(*column, scope));
  }
  TL_ASSIGN_OR_RETURN(Expression text,
                      expressions.BindInContext(*node.arguments.back(), {DataType::Text()}, scope));
  if (text->HasAny(expression::kUsesColumns | expression::kVolatile))
    return MakeError(errors::kInvalidArgument, "Incorrect arguments to AGAINST");
  if (!text->type().IsString() || text->type().HasMembers())
    text = expression::MakeCast(std::move(text),
                                DataType::Varchar(kLongTextLength, kDefaultCollation));
  TL_ASSIGN_OR_RETURN(const uint32_t position, FindFulltextIndex(columns));
  const catalog::TablePointer& table = columns[0].table;
  const catalog::Index& index = table->indexes[position];
  const bool is_boolean = !node.text.empty();
  const Collation collation = table->columns[index.columns[0].position].type.collation;
  const int64_t mode = (is_boolean ? fulltext::kBooleanMode : 0) |
                       (index.folds_dotted_i ? fulltext::kFoldsDottedI : 0);
  ExpressionList arguments = {text, MakeConstant(Value::Int(mode)),
                              MakeConstant(Value::Int(static_cast<int64_t>(collation))),
                              MakeConstant(Value::Null())};
  // A syntax error in the search fails the statement even if no row is tested.
  if (!text->HasAny(expression::kUsesSubqueries)) {
    TL_ASSIGN_OR_RETURN(state.literal_checks.emplace_back(),
                        MakeCall(FunctionId::kFulltextMatch, arguments));
  }
  TL_RETURN_IF_ERROR(state.statement.ChargeWork(4 + table->columns.size() / 4));
  TL_ASSIGN_OR_RETURN(arguments[fulltext::kCountsArgument],
                      AddCountingSubquery(table, {position, text, is_boolean},
                                          state.context.active_version, state.statement));
  for (const catalog::IndexColumn& part : index.columns)
    arguments.push_back(std::ranges::find(columns, part.position, &ScopeColumn::position)->value);
  TL_ASSIGN_OR_RETURN(state.relevances.emplace_back(),
                      MakeCall(FunctionId::kFulltextRank, std::move(arguments)));
  return state.relevances.back();
}

StatusOr<Expression> ConvertRelevanceTest(const Expression& condition, BindingState& state) {
  if (condition->IsCall(FunctionId::kFulltextRank)) {
    TL_ASSIGN_OR_RETURN(Expression is_found, MakeMatchTest(condition));
    // Any other search needs no document counts.
    if (!MayLowerRelevance(condition, state)) return is_found;
    TL_ASSIGN_OR_RETURN(Expression is_true, MakeCall(FunctionId::kNotEqual,
                                                     {condition, MakeConstant(Value::Double(0))}));
    return MakeCall(FunctionId::kAnd, {std::move(is_found), std::move(is_true)});
  }
  const bool is_reversed = condition->IsCall({FunctionId::kLess, FunctionId::kLessOrEqual});
  if (!is_reversed && !condition->IsCall({FunctionId::kGreater, FunctionId::kGreaterOrEqual}))
    return condition;
  const Expression& relevance = condition->arguments()[is_reversed ? 1 : 0];
  const Expression& threshold = condition->arguments()[is_reversed ? 0 : 1];
  if (!relevance->IsCall(FunctionId::kFulltextRank) || !threshold->type().IsNumeric() ||
      threshold->HasAny(~unsigned{expression::kUsesParameters})) {
    return condition;
  }
  // A row that the search does not find has the relevance 0.
  ExpressionList operands = condition->arguments();
  operands[is_reversed ? 1 : 0] = MakeConstant(Value::Double(0));
  TL_ASSIGN_OR_RETURN(Expression accepts_zero,
                      MakeCall(condition->function_id(), std::move(operands)));
  TL_ASSIGN_OR_RETURN(Expression is_found, MakeMatchTest(relevance));
  TL_ASSIGN_OR_RETURN(Expression is_candidate,
                      MakeCall(FunctionId::kOr, {std::move(accepts_zero), std::move(is_found)}));
  return MakeCall(FunctionId::kAnd, {std::move(is_candidate), condition});
}

void OrderByRelevance(LogicalQuery& query, const BindingState& state) {
  if (state.relevances.empty() || !query.order.empty() || query.is_grouped || query.is_distinct ||
      !query.windows.empty() || (!query.limit && state.block_depth > 1)) {
    return;
  }
  for (Expression test : query.from.conditions) {
    if (test->IsCall(FunctionId::kOr) && test->arguments().size() == 2 &&
        !test->arguments()[0]->HasAny(expression::kUsesColumns)) {
      test = Expression(test->arguments()[1]);
    }
    if (!test->IsCall(FunctionId::kFulltextMatch)) continue;
    const auto get_search = [](const Expression& call) {
      return call->arguments()[fulltext::kSearchArgument];
    };
    const auto relevance = std::ranges::find(state.relevances, get_search(test), get_search);
    if (relevance == state.relevances.end()) continue;
    for (const SourcePointer& source : query.from.sources) {
      if (source->kind != Source::Kind::kTable || !ReadsAny(test, source->slots)) continue;
      query.order.push_back({*relevance, /*is_descending=*/true});
      for (const catalog::IndexColumn& part : source->table->GetPrimaryIndex().columns)
        query.order.push_back(
            {state.statement.slots.MakeReference(source->first_slot + part.position)});
      return;
    }
  }
}

}  // namespace twinleaf::binder
