#include "binder/subquery_binder.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "binder/expression_binder.h"
#include "binder/operators.h"
#include "binder/query_binder.h"
#include "binder/quotient_digits.h"
#include "binder/set_operation_binder.h"
#include "logical/volatile_tables.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;
using Kind = sql::Expression::Kind;
using sql::Operator;

constexpr const char* kOperandName = "operand";
constexpr const char* kComparisonName = "comparison";

ExpressionList GetOutputReferences(const LogicalQuery& query) {
  ExpressionList references;
  references.reserve(query.outputs.size());
  for (const Output& output : query.outputs) references.push_back(MakeOutputReference(output));
  return references;
}

// Returns the aggregate of the rows that decides the comparison `node` with ANY or ALL.
std::optional<FunctionId> FindDecidingExtremum(const sql::Expression& node) {
  const bool is_less = node.op == Operator::kLess || node.op == Operator::kLessOrEqual;
  if (!is_less && node.op != Operator::kGreater && node.op != Operator::kGreaterOrEqual) {
    return std::nullopt;
  }
  return is_less != node.is_all ? FunctionId::kMax : FunctionId::kMin;
}

// Returns whether comparisons with `operand` order the values of `column` as MIN() and MAX() do.
bool ComparesInOwnOrder(const Expression& column, const Expression& operand) {
  const DataType& type = column->type();
  const DataType& other = operand->type();
  if (type.IsNumeric())
    return other.IsNumeric() && type.id != TypeId::kYear && type.id != TypeId::kBit;
  if (type.id == TypeId::kDate || type.id == TypeId::kDateTime) return other.HasDate();
  const StatusOr<DataType> comparison = expression::GetComparisonType(*column, *operand);
  return logical::IsPlainText(type) && logical::IsPlainText(other) && comparison.ok() &&
         comparison->collation == type.collation;
}

// Returns a block with one row for the `extremum` of the only output of `query` if that has a
// value, and one with NULL if it has a NULL. ANY and ALL give the same result for these rows.
StatusOr<LogicalQueryPointer> ReduceToExtremum(const LogicalQueryPointer& query,
                                               FunctionId extremum, SlotTable& slots) {
  const Output& output = query->outputs[0];
  const Expression column = MakeOutputReference(output);
  auto block = std::make_shared<LogicalQuery>();
  block->from.sources.push_back(MakeDerivedSource(query));
  block->is_grouped = true;
  TL_ASSIGN_OR_RETURN(block->group_keys.emplace_back(), MakeCall(FunctionId::kIsNull, {column}));
  TL_ASSIGN_OR_RETURN(expression::AggregatePtr function,
                      expression::MakeAggregate({.function = extremum, .arguments = {column}}));
  const DataType type = function->type();
  const Slot slot = slots.Add(type, "extremum", column->coercibility());
  block->aggregates.push_back({slot, std::move(function)});
  block->outputs.push_back({slots.MakeReference(slot), slot, {.name = "extremum", .type = type}});
  return block;
}

}  // namespace

const LogicalQuery* FindVolatileFields(const LogicalSubquery& subquery) {
  const LogicalQuery& query = *subquery.query;
  if (query.outputs.size() != 1 || query.outputs[0].column.name != kComparisonName ||
      query.from.sources.size() != 1) {
    return nullptr;
  }
  // A derived table of the statement's text has an alias, or else keeps the names of its columns.
  const Source& source = *query.from.sources[0];
  const bool has_fields = source.kind == Source::Kind::kDerived && source.alias.empty() &&
                          source.query->outputs[0].column.name == kOperandName;
  return has_fields ? source.query.get() : nullptr;
}

StatusOr<ExpressionList> SubqueryBinder::BindFields(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(LogicalSubquery subquery, BindSubquery(*node.query, scope));
  LogicalQuery& query = *subquery.query;
  const std::vector<DataType> declared_types =
      KeepQuotientDigits(query, /*is_stored=*/false, statement_.slots);
  if (query.outputs.size() > 1 && query.limit && subquery.is_deterministic &&
      subquery.outer_slots.empty()) {
    // All fields must come from one run, because another one could choose a different row.
    const SourcePointer row = MakeDerivedSource(subquery.query);
    row->is_read_once = true;
    subquery.query = std::make_shared<LogicalQuery>(LogicalQuery{.from = {.sources = {row}}});
    for (const Output& output : query.outputs)
      subquery.query->outputs.push_back({MakeOutputReference(output), output.slot, output.column});
  }
  ExpressionList fields;
  for (const Expression& field : GetOutputReferences(query)) {
    subquery.value = field;
    const DataType& type = declared_types[fields.size()];
    Expression value = AddSubquery(subquery, RemoveBooleanWidth(field->type()).WithNullable(true));
    if (type != field->type()) {
      TL_ASSIGN_OR_RETURN(value, MakeQuotient(std::move(value), type));
    }
    fields.push_back(std::move(value));
  }
  return fields;
}

StatusOr<Expression> SubqueryBinder::BindQuantified(const sql::Expression& node, Scope& scope) {
  ExpressionList left;
  if (node.kind == Kind::kQuantified) {
    TL_ASSIGN_OR_RETURN(left, expressions_.BindRow(*node.arguments[0], scope));
    if (!FormatNesting(*node.arguments[0]).empty()) return MakeOperandError(1);
    TL_RETURN_IF_ERROR(state_.derivation.DeriveRows({&left, 1}));
    if (scope.clause.allows_aggregates)
      std::ranges::copy(left, std::back_inserter(scope.query->subquery_inputs));
    if (node.op == (node.is_all ? Operator::kNotEqual : Operator::kEqual))
      set_operations_.SetComparedOperation(std::get_if<sql::SetOperation>(&node.query->body));
  }
  TL_ASSIGN_OR_RETURN(LogicalSubquery subquery, BindSubquery(*node.query, scope));
  set_operations_.SetComparedOperation(nullptr);
  LogicalQuery& query = *subquery.query;
  for (const Expression& field : left) TL_RETURN_IF_ERROR(statement_.ChargeCopy(field));
  if (!query.limit) query.order.clear();
  if (node.kind == Kind::kExists) {
    subquery.kind = plan::Subquery::Kind::kExists;
    if (!query.limit) {
      query.outputs.clear();
      query.is_distinct = false;
      query.limit = {MakeConstant(Value::Int(1)), nullptr};
    }
    return AddSubquery(std::move(subquery), DataType::Boolean().WithNullable(false));
  }
  // `a op ALL (q)` is `NOT (a NOT op ANY (q))`.
  subquery.kind = plan::Subquery::Kind::kAny;
  if (!query.limit && std::ranges::any_of(query.outputs, [](const Output& output) {
        return HasQuotient(*output.value);
      })) {
    query.is_distinct = false;  // It would round the quotient, and decides nothing.
  }
  const std::vector<DataType> declared_types =
      KeepQuotientDigits(query, /*is_stored=*/false, statement_.slots);
  ExpressionList right = GetOutputReferences(query);
  for (size_t i = 0; i < right.size(); ++i) {
    if (declared_types[i] == right[i]->type()) continue;
    TL_ASSIGN_OR_RETURN(right[i], MakeQuotient(right[i], declared_types[i]));
  }
  if (const std::optional<FunctionId> extremum = FindDecidingExtremum(node);
      extremum && left.size() == 1 && right.size() == 1 && subquery.outer_slots.empty() &&
      IsColumn(right[0]) && ComparesInOwnOrder(right[0], left[0])) {
    TL_ASSIGN_OR_RETURN(subquery.query,
                        ReduceToExtremum(subquery.query, *extremum, statement_.slots));
    right = GetOutputReferences(*subquery.query);
  }
  TL_ASSIGN_OR_RETURN(const LogicalQueryPointer volatile_fields, ExtractVolatileFields({&left, 1}));
  const bool is_not_in = node.is_all && node.op == Operator::kNotEqual;
  TL_ASSIGN_OR_RETURN(subquery.value, CompareRows(is_not_in ? Operator::kEqual : node.op, left,
                                                  right, state_.IsStored()));
  if (is_not_in || (!node.is_all && node.op == Operator::kEqual)) {
    // A set of keys has only one kind of weights.
    if (std::ranges::equal(left, right, std::not_fn(HaveDifferentWeights)))
      subquery.in_operands = std::move(left);
  } else if (node.is_all) {
    TL_ASSIGN_OR_RETURN(subquery.value, MakeCall(FunctionId::kNot, {subquery.value}));
  }
  Expression any =
      AttachVolatileFields(volatile_fields, AddSubquery(std::move(subquery), DataType::Boolean()));
  if (node.is_all) return MakeCall(FunctionId::kNot, {std::move(any)});
  return any;
}

StatusOr<LogicalQueryPointer> SubqueryBinder::ExtractVolatileFields(
    std::span<ExpressionList> rows) {
  if (state_.context.catalog == nullptr || state_.stored_expression_depth > 0)
    return nullptr;  // No subqueries there.
  LogicalQueryPointer query;
  // All fields of a row subquery must come from one run. The outer join gives NULL for no row.
  const auto join_row_subquery = [&](const Expression& node) -> Expression {
    if (node->kind() != ExpressionKind::kSubquery) return nullptr;
    const LogicalSubquery& row = statement_.subqueries[node->index()];
    if (row.kind != plan::Subquery::Kind::kScalar || row.query->outputs.size() < 2) return node;
    std::vector<SourcePointer>& sources = query->from.sources;
    if (sources.empty() || sources.back()->group.sources[0]->query != row.query) {
      const SourcePointer derived = MakeDerivedSource(row.query);
      // The query reads no source of this block. AttachVolatileFields() takes these slots.
      derived->lateral_slots = row.outer_slots;
      row.query->runs_for_each_lookup = true;
      sources.push_back(std::make_shared<Source>(
          Source{.kind = Source::Kind::kOuterJoin, .slots = derived->slots, .group = {{derived}}}));
    }
    return expression::MakeColumn(row.value->index(), node->type(), row.value->label(),
                                  node->coercibility());
  };
  for (ExpressionList& fields : rows) {
    for (Expression& field : fields) {
      const bool is_repeated = &fields == rows.data() || field->HasAny(expression::kUsesSubqueries);
      if (!is_repeated || !IsVolatile(field, statement_)) continue;
      if (query == nullptr)
        query = std::make_shared<LogicalQuery>(LogicalQuery{.is_volatile = true});
      // An output would round the extra digits of a subquery's quotient.
      const Expression operand =
          field->IsCall(FunctionId::kQuotient) ? field->arguments()[0] : field;
      TL_ASSIGN_OR_RETURN(Expression value, expression::Rewrite(operand, join_row_subquery));
      AddOutput(std::move(value), {.name = kOperandName}, {}, *query, statement_.slots);
      query->outputs.back().column.type.nullable = true;  // It may read a ROLLUP key.
      TL_ASSIGN_OR_RETURN(field, expression::Rewrite(field, [&](const Expression& node) {
                            return node == operand ? MakeOutputReference(query->outputs.back())
                                                   : nullptr;
                          }));
    }
  }
  return query;
}

Expression SubqueryBinder::AttachVolatileFields(LogicalQueryPointer fields, Expression value) {
  if (fields == nullptr) return value;
  LogicalSubquery subquery{
      .query = std::make_shared<LogicalQuery>(LogicalQuery{.is_volatile = true}),
      .outer_slots = GetSlots(value),
      .is_deterministic = false};
  for (const Output& field : fields->outputs) {
    subquery.outer_slots.erase(field.slot);
    CollectSlots(field.value, &subquery.outer_slots);
  }
  for (const SourcePointer& row : fields->from.sources) {
    AddAll(std::exchange(row->group.sources[0]->lateral_slots, {}), &subquery.outer_slots);
    subquery.outer_slots = Subtract(subquery.outer_slots, row->slots);
  }
  subquery.query->from.sources.push_back(MakeDerivedSource(std::move(fields)));
  AddOutput(std::move(value), {.name = kComparisonName}, {}, *subquery.query, statement_.slots);
  subquery.value = MakeOutputReference(subquery.query->outputs[0]);
  return AddSubquery(std::move(subquery), DataType::Boolean());
}

StatusOr<LogicalSubquery> SubqueryBinder::BindSubquery(const sql::Query& query, Scope& scope) {
  if (state_.context.catalog == nullptr)
    return MakeUnsupportedError("subqueries in a table definition");
  Scope boundary{.parent = &scope};

  LogicalSubquery subquery;
  const ptrdiff_t first_read = std::ssize(statement_.variable_reads);
  TL_ASSIGN_OR_RETURN(subquery.query, queries_.BindQuery(query, &boundary));
  subquery.read_variables.insert(statement_.variable_reads.begin() + first_read,
                                 statement_.variable_reads.end());
  subquery.outer_slots = std::move(boundary.outer_slots);
  subquery.is_deterministic = !subquery.query->is_volatile && !statement_.assigns_variables;
  MarkVolatileTables(subquery, statement_);
  return subquery;
}

Expression SubqueryBinder::AddSubquery(LogicalSubquery subquery, const DataType& type) {
  SlotSet arguments = GetSlots(subquery.value);
  for (const Output& output : subquery.query->outputs) arguments.erase(output.slot);
  const Coercibility coercibility =
      type.IsString() ? subquery.value->coercibility() : Coercibility::kImplicit;
  AddAll(subquery.outer_slots, &arguments);
  statement_.subqueries.push_back(std::move(subquery));
  return expression::MakeSubquery(statement_.subqueries.size() - 1, type,
                                  statement_.slots.MakeReferences(arguments), coercibility);
}

}  // namespace twinleaf::binder
