#include "binder/set_operation_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/query_binder.h"
#include "binder/quotient_digits.h"
#include "expression/operands/operand.h"
#include "types/coercion.h"
#include "types/latin1.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;

int CountIntegerDigits(const DataType& type) {
  return type.id == TypeId::kDecimal ? static_cast<int>(type.length) - type.scale : 0;
}

// Gives `output` of `query` a slot that holds the extra digits of its quotient, if it has one
// and they leave room for `integer_digits`.
void WidenQuotientOutput(const LogicalQuery& query, int integer_digits, Output& output,
                         SlotTable& slot_table) {
  const Expression widened = WidenQuotient(output.value, /*is_stored=*/false);
  if (widened == nullptr || CountIntegerDigits(widened->type()) < integer_digits ||
      (!query.group_keys.empty() && !ReadsAny(output.value, GetComputedSlots(query))) ||
      query.is_distinct || !query.windows.empty() || output.value->HasAny(expression::kVolatile)) {
    return;
  }
  ReplaceOutput(expression::MakeCast(output.value, widened->type()), output, slot_table);
}

// Widens the quotients in those columns of `operands` that have only numbers.
void WidenComparedQuotients(const std::vector<LogicalQueryPointer>& operands,
                            SlotTable& slot_table) {
  for (size_t i = 0; i < operands[0]->outputs.size(); ++i) {
    const auto has_number = [i](const LogicalQueryPointer& operand) {
      return i < operand->outputs.size() && (operand->outputs[i].column.type.IsNumeric() ||
                                             operand->outputs[i].column.type.id == TypeId::kNull);
    };
    if (!std::ranges::all_of(operands, has_number)) continue;
    int integer_digits = 0;
    for (const LogicalQueryPointer& operand : operands)
      integer_digits =
          std::max(integer_digits, CountIntegerDigits(operand->outputs[i].column.type));
    for (const LogicalQueryPointer& operand : operands)
      WidenQuotientOutput(*operand, integer_digits, operand->outputs[i], slot_table);
  }
}

// Returns `query` as a branch that writes its outputs to `slots`, converted to their types.
StatusOr<Branch> MakeBranch(LogicalQueryPointer query, const SlotSet& slots,
                            SlotTable& slot_table) {
  if (query->outputs.size() != slots.size()) {
    return MakeError(errors::kColumnCountMismatch,
                     "The used SELECT statements have a different number of columns");
  }
  if (!query->limit) query->order.clear();
  Branch branch{.query = std::move(query)};
  for (const Slot slot : slots) {
    Output& output = branch.query->outputs[branch.computations.size()];
    // In a text column, COALESCE(3, 0.5) gives '3', not '3.0'.
    if (slot_table.GetType(slot).IsString() && output.column.type.id == TypeId::kDecimal &&
        !IsColumn(output.value) && !branch.query->is_distinct && branch.query->order.empty()) {
      TL_ASSIGN_OR_RETURN(Expression text, MakeCall(FunctionId::kUnpaddedText, {output.value}));
      ReplaceOutput(std::move(text), output, slot_table);
    }
    if (const DataType& merged = slot_table.GetType(slot);
        merged.IsNumeric() && merged.scale != output.column.type.scale) {
      WidenQuotientOutput(*branch.query, CountIntegerDigits(output.column.type), output,
                          slot_table);
    }
    // It replaces `slot` in the conditions that move into the branch.
    const Expression value =
        expression::MakeColumn(output.slot, output.column.type, slot_table.GetName(output.slot),
                               slot_table.MakeReference(slot)->coercibility());
    DataType type = slot_table.GetType(slot);
    // A conversion to text, or to another character set, must not truncate the value.
    if (type.IsString() && type.WithNullable(true) != value->type().WithNullable(true)) {
      type = DataType::Varchar(kLongTextLength, type.collation);
    }
    TL_ASSIGN_OR_RETURN(Expression converted, ConvertToMergedType(value, type));
    branch.computations.push_back({slot, std::move(converted)});
  }
  return branch;
}

}  // namespace

StatusOr<Branch> MakeStep(LogicalQueryPointer query, const SlotSet& slots, SlotTable& slot_table,
                          bool is_strict) {
  TL_ASSIGN_OR_RETURN(Branch step, MakeBranch(std::move(query), slots, slot_table));
  for (size_t i = 0; i < slots.size(); ++i) {
    const Slot slot = *slots.nth(i);
    const Output& output = step.query->outputs[i];
    const DataType& type = slot_table.GetType(slot);
    if (output.column.type.WithNullable(type.nullable) == type) continue;
    TL_ASSIGN_OR_RETURN(Expression value,
                        MakeCall(FunctionId::kAssignToColumn,
                                 {expression::MakeColumn(output.slot, output.column.type,
                                                         slot_table.GetName(output.slot)),
                                  MakeConstant(Value::Null(), type),
                                  MakeConstant(Value::String(slot_table.GetName(slot))),
                                  MakeConstant(Value::Int(is_strict ? 1 : 0))}));
    step.computations[i] = {slot, std::move(value)};
  }
  return step;
}

StatusOr<BoundFrom> SetOperationBinder::BindSetOperation(const sql::SetOperation& operation,
                                                         Scope* outer) {
  const bool is_compared = compared_operation_ == &operation;
  std::vector<LogicalQueryPointer> operands;
  for (const sql::QueryPointer& operand : operation.operands) {
    TL_ASSIGN_OR_RETURN(operands.emplace_back(), queries_.BindQuery(*operand, outer));
  }
  for (const LogicalQueryPointer& operand : operands) {
    // DISTINCT would round the quotient, and decides nothing, except before a limit or EXCEPT ALL.
    if (is_compared && !operand->limit &&
        !(operation.is_all && operation.kind == sql::SetOperation::Kind::kExcept) &&
        std::ranges::any_of(operand->outputs,
                            [](const Output& output) { return HasQuotient(*output.value); })) {
      operand->is_distinct = false;
    }
  }
  if (is_compared) WidenComparedQuotients(operands, statement_.slots);
  TL_ASSIGN_OR_RETURN(BoundFrom from, BindAppend(operands));
  if (operation.kind != sql::SetOperation::Kind::kUnion) {
    TL_RETURN_IF_ERROR(MatchOperands(operation, from));
  }
  return from;
}

StatusOr<BoundFrom> SetOperationBinder::BindAppend(
    const std::vector<LogicalQueryPointer>& operands) {
  auto source = std::make_shared<Source>();
  source->kind = Source::Kind::kAppend;
  BoundFrom from{.group = {.sources = {source}}};
  for (size_t i = 0; i < operands[0]->outputs.size(); ++i) {
    const ResultColumn& first = operands[0]->outputs[i].column;
    DataType type = first.type;
    ExpressionList values = {operands[0]->outputs[i].value};
    for (const LogicalQueryPointer& operand : operands) {
      // The only anchor of a recursion keeps its type, even an ENUM.
      if (operands.size() == 1 || i >= operand->outputs.size()) continue;
      const Output& output = operand->outputs[i];
      type = MergeTypes(type, output.column.type)
                 .WithNullable(type.nullable || output.column.type.nullable);
      values.push_back(output.value);
    }
    const expression::DerivedCollation derived = expression::DeriveCollation(values, "UNION");
    if (type.IsString() && (!type.IsBinaryString() || IsLatin1(derived.collation))) {
      type.collation = derived.collation;
      if (!derived.conflict.ok()) {
        if (!state_.IsStored())
          return MakeErrorFromText(errors::kIllegalCollationList, GetMessage(derived.conflict));
        // In a view that an earlier release accepted, the first of the collations prevails.
        const auto first_text = std::ranges::find_if(values, [&](const Expression& value) {
          const expression::DerivedCollation own = expression::GetDerivedCollation(*value);
          return own.coercibility == derived.coercibility &&
                 GetBinaryCollation(own.collation) == derived.collation;
        });
        if (first_text != values.end())
          type.collation = expression::GetDerivedCollation(**first_text).collation;
      }
      for (const Expression& value : values) {
        // Such a view also keeps a literal that the character set lacks.
        if (!state_.IsStored() || value->constant().kind() != ValueKind::kString) continue;
        const std::string_view text = value->constant().GetString();
        if (GetRepresentablePrefixSize(text, type.collation) < text.size())
          type.collation = value->type().collation;
      }
    }
    const Slot slot = statement_.slots.Add(std::move(type), first.name, derived.coercibility);
    source->slots.insert(slot);
    from.columns.Add({.name = first.name, .value = statement_.slots.MakeReference(slot)});
  }
  for (const LogicalQueryPointer& operand : operands) {
    TL_ASSIGN_OR_RETURN(source->branches.emplace_back(),
                        MakeBranch(operand, source->slots, statement_.slots));
  }
  return from;
}

// Turns the appended operands in `from` into their intersection or difference. Each row is tagged
// with its operand, and equal rows are grouped. For ALL, the copies of a row within an operand are
// numbered first, which makes them distinct.
Status SetOperationBinder::MatchOperands(const sql::SetOperation& operation, BoundFrom& from) {
  const bool is_except = operation.kind == sql::SetOperation::Kind::kExcept;
  SlotTable& slots = statement_.slots;
  Source& append = *from.group.sources[0];
  const ExpressionList columns = slots.MakeReferences(append.slots);
  const Slot tag = slots.Add(DataType::BigInt(), "operand");
  append.slots.insert(tag);
  for (size_t i = 0; i < append.branches.size(); ++i) {
    const int64_t number = is_except && i > 0 ? 1 : static_cast<int64_t>(i);
    append.branches[i].computations.push_back({tag, MakeConstant(Value::Int(number))});
  }
  const auto select_columns = [](const ExpressionList& values, LogicalQuery& query) {
    for (const Expression& value : values) query.outputs.push_back({value, value->index(), {}});
  };

  auto grouped = std::make_shared<LogicalQuery>();
  grouped->is_grouped = true;
  grouped->group_keys = columns;
  grouped->from = from.group;
  if (operation.is_all) {
    const Slot copy = slots.Add(DataType::BigInt(/*is_unsigned=*/true), "copy");
    auto numbered = std::make_shared<LogicalQuery>();
    numbered->from = from.group;
    numbered->windows.push_back(
        {.partition_keys = slots.MakeReferences(append.slots),
         .functions = {{.slot = copy, .kind = plan::WindowFunction::Kind::kRowNumber}}});
    select_columns(slots.MakeReferences(append.slots), *numbered);
    select_columns({slots.MakeReference(copy)}, *numbered);
    grouped->from = {.sources = {MakeDerivedSource(std::move(numbered))}};
    grouped->group_keys.push_back(slots.MakeReference(copy));
  }
  TL_ASSIGN_OR_RETURN(
      expression::AggregatePtr function,
      expression::MakeAggregate({.function = is_except ? FunctionId::kMax : FunctionId::kCount,
                                 .arguments = {slots.MakeReference(tag)},
                                 .distinct = !is_except}));
  const Slot result = slots.Add(function->type(), expression::FormatAggregate(*function));
  grouped->aggregates.push_back({result, std::move(function)});
  const auto expected = static_cast<int64_t>(is_except ? 0 : append.branches.size());
  TL_ASSIGN_OR_RETURN(grouped->having,
                      MakeCall(FunctionId::kEqual,
                               {slots.MakeReference(result), MakeConstant(Value::Int(expected))}));
  select_columns(columns, *grouped);
  from.group = {.sources = {MakeDerivedSource(std::move(grouped))}};
  return OkStatus();
}

}  // namespace twinleaf::binder
