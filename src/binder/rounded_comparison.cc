#include "binder/rounded_comparison.h"

#include <algorithm>

#include "types/copied_number.h"

namespace twinleaf::binder {
namespace {

bool AreColumnsOfOneScale(const ExpressionList& operands) {
  return operands.size() == 2 && std::ranges::all_of(operands, [&](const Expression& operand) {
           const DataType& type = operand->type();
           return IsColumn(operand) && HasFixedDigits(type) && type.id == operands[0]->type().id &&
                  type.scale == operands[0]->type().scale;
         });
}

bool IsKeyColumn(const ScopeColumn& column) {
  return column.table != nullptr &&
         std::ranges::any_of(column.table->indexes, [&](const catalog::Index& index) {
           return std::ranges::count(index.columns, column.position,
                                     &catalog::IndexColumn::position) != 0;
         });
}

// Returns a column without a table for the result of an aggregate or window function.
ScopeColumn FindColumnBySlot(const Scope& scope, Slot slot) {
  for (const Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
    for (const ScopeColumn& column : inner->columns.qualified) {
      if (IsColumn(column.value) && column.value->index() == slot) return column;
    }
  }
  return {};
}

}  // namespace

Status RoundComparedColumns(const ScopeColumn& left, const ScopeColumn& right,
                            ExpressionList& operands) {
  const bool is_join = left.source != right.source || left.table_alias != right.table_alias;
  if (!AreColumnsOfOneScale(operands) || (is_join && (IsKeyColumn(left) || IsKeyColumn(right))))
    return OkStatus();
  const Expression scale = expression::MakeConstant(Value::Int(operands[0]->type().scale));
  for (Expression& operand : operands) {
    TL_ASSIGN_OR_RETURN(operand,
                        expression::MakeCall(expression::FunctionId::kRound, {operand, scale}));
    // Without a scale, the comparison has no tolerance, so a join can hash its operands.
    operand =
        expression::MakeCast(operand, DataType::Double().WithNullable(operand->type().nullable));
  }
  return OkStatus();
}

Status RoundComparedColumns(const Scope& scope, ExpressionList& operands) {
  if (!AreColumnsOfOneScale(operands)) return OkStatus();
  return RoundComparedColumns(FindColumnBySlot(scope, operands[0]->index()),
                              FindColumnBySlot(scope, operands[1]->index()), operands);
}

}  // namespace twinleaf::binder
