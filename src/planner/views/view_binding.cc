#include "planner/views/view_binding.h"

#include <algorithm>
#include <utility>

#include "binder/binder.h"
#include "expression/settings_dependence.h"
#include "logical/traversal.h"
#include "planner/logical_names.h"
#include "planner/views/view_matching.h"
#include "sql/parser.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

class DefinitionBuilder {
 public:
  DefinitionBuilder(plan::ViewDefinition& definition, const Source& source)
      : definition_(definition), source_(source) {}

  Status AddQuery(const LogicalQuery& query) {
    if (!query.from.conditions.empty()) {
      TL_ASSIGN_OR_RETURN(definition_.filter,
                          ConvertExpression(expression::MakeConjunction(query.from.conditions)));
    }
    for (const Expression& key : query.group_keys) {
      TL_ASSIGN_OR_RETURN(definition_.keys.emplace_back(), ConvertExpression(key));
    }
    for (const plan::AggregateOutput& output : query.aggregates) {
      TL_RETURN_IF_ERROR(AddMeasure(*output.function));
    }
    if (definition_.keys.size() > plan::ViewDefinition::kMaxKeyCount ||
        definition_.measures.size() > plan::ViewDefinition::kMaxMeasureCount) {
      return MakeUnsupportedViewError(
          fmt::format("more than {} GROUP BY expressions or {} aggregates",
                      plan::ViewDefinition::kMaxKeyCount, plan::ViewDefinition::kMaxMeasureCount));
    }
    return OkStatus();
  }

 private:
  // Returns `value` for an input row, and records the settings that it depends on.
  StatusOr<Expression> ConvertExpression(const Expression& value) {
    if (value->HasAny(~unsigned{expression::kUsesColumns}) || MayUseCurrentDate(*value)) {
      return MakeUnsupportedViewError(
          fmt::format("the nondeterministic expression {}", FormatExpression(*value)));
    }
    definition_.depends_on_time_zone |= MayUseTimeZone(*value);
    definition_.depends_on_zero_date_modes |= MayConvertToDate(*value);
    const std::vector<catalog::ColumnId>& ids = definition_.view().input_column_ids;
    return expression::Rewrite(value, [&](const Expression& node) -> Expression {
      if (!IsColumn(node)) return nullptr;
      const catalog::Column& column = source_.table->columns[node->index() - source_.first_slot];
      return expression::MakeColumn(std::ranges::find(ids, column.id) - ids.begin(), node->type(),
                                    column.name, node->coercibility());
    });
  }

  // It is false for the usual filters and time buckets, so that they serve sessions of any
  // sql_mode.
  static bool MayConvertToDate(const expression::Expression& node) {
    using enum FunctionId;
    const bool is_operator = node.IsCall({kAnd, kOr, kNot, kIsNull, kIsNotNull, kEqual, kNotEqual,
                                          kLess, kLessOrEqual, kGreater, kGreaterOrEqual, kBetween,
                                          kIn, kAdd, kSubtract, kMultiply, kDivide});
    const auto is_temporal = [](const Expression& value) { return value->type().IsTemporal(); };
    const ExpressionList& arguments = node.arguments();
    const bool has_no_conversion = std::ranges::all_of(arguments, is_temporal) ||
                                   (is_operator && std::ranges::none_of(arguments, is_temporal)) ||
                                   (node.IsCall(kDateFormat) && is_temporal(arguments[0]));
    return !has_no_conversion || std::ranges::any_of(arguments, [](const Expression& value) {
      return MayConvertToDate(*value);
    });
  }

  Status AddMeasure(const expression::Aggregate& aggregate) {
    expression::AggregateCall call = aggregate.call();
    call.function = GetMeasureFunction(call);
    if (call.function == FunctionId::kNone) {
      return MakeUnsupportedViewError("the aggregate " + FormatAggregate(aggregate));
    }
    if (call.function == FunctionId::kSum && aggregate.type().id != TypeId::kDecimal) {
      return MakeUnsupportedViewError(
          fmt::format("the floating-point aggregate {}, without a cast to DECIMAL,",
                      FormatAggregate(aggregate)));
    }
    if (call.arguments.empty()) return OkStatus();
    TL_ASSIGN_OR_RETURN(Expression argument, ConvertExpression(call.arguments[0]));
    // SUM adds the digits of the local time.
    definition_.depends_on_time_zone |=
        call.function == FunctionId::kSum && argument->type().id == TypeId::kTimestamp;
    TL_ASSIGN_OR_RETURN(expression::AggregatePtr measure,
                        expression::MakeAggregate({call.function, {std::move(argument)}}));
    if (std::ranges::none_of(definition_.measures,
                             [&](const auto& other) { return AreEqual(*other, *measure); })) {
      definition_.measures.push_back(std::move(measure));
    }
    return OkStatus();
  }

  plan::ViewDefinition& definition_;
  const Source& source_;
};

}  // namespace

Status MakeUnsupportedViewError(std::string_view feature) {
  return MakeUnsupportedError(fmt::format("{} in a materialized view", feature));
}

StatusOr<plan::ViewDefinition> BindMaterializedView(const catalog::TablePointer& table,
                                                    uint32_t position) {
  plan::ViewDefinition definition{table, position};
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer syntax,
                      sql::ParseQuery(definition.view().FormatQuery(table->name)));
  const catalog::Catalog catalog = catalog::Catalog::FromTable(table);
  const binder::PlanContext context{
      .catalog = &catalog,
      .database = table->database,
      .settings = {.connection_collation = definition.view().collation,
                   .only_full_group_by = false}};
  LogicalStatement statement{.max_work = context.max_work};
  binder::StatementProperties unused_properties;
  binder::Binder binder(context, statement, unused_properties);
  binder.MarkAsStored();
  TL_ASSIGN_OR_RETURN(const LogicalQueryPointer query,
                      binder.queries().BindQuery(*syntax, nullptr));
  if (!query->is_grouped)
    return MakeUnsupportedViewError("a query without GROUP BY or an aggregate");
  if (!binder.state().relevances.empty()) return MakeUnsupportedViewError("MATCH");
  const Source& source = *query->from.sources[0];
  TL_RETURN_IF_ERROR(DefinitionBuilder(definition, source).AddQuery(*query));
  if (!MatchView(definition, *query, query->from, source)) {
    return MakeUnsupportedViewError("a selected column that is neither grouped nor aggregated");
  }
  return definition;
}

}  // namespace twinleaf::planner
