#include "binder/metadata_collation.h"

#include <algorithm>
#include <vector>

#include "binder/created_text.h"
#include "expression/coercion/coercion.h"
#include "expression/operands/operand.h"

namespace twinleaf::binder {
namespace {

bool IsMetadataSlot(Slot slot, const Scope& scope) {
  for (const Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
    for (const ScopeColumn& column : inner->columns.qualified) {
      // A derived table, such as that of SHOW, passes on the table of a plain column.
      if (column.table != nullptr && column.table->database == "information_schema" &&
          GetSlots(column.value).contains(slot)) {
        return true;
      }
    }
  }
  return false;
}

bool IsMetadataText(const Expression& value, const Scope& scope) {
  if (!value->type().IsString() || value->type().collation != kDefaultCollation ||
      value->coercibility() != Coercibility::kImplicit) {
    return false;
  }
  const SlotSet slots = GetSlots(value);
  return !slots.empty() &&
         std::ranges::all_of(slots, [&](Slot slot) { return IsMetadataSlot(slot, scope); });
}

}  // namespace

void ResolveMetadataCollations(expression::FunctionId function, ExpressionList& operands,
                               const Scope& scope) {
  if (!ComparesTexts(function) || expression::DeriveCollation(operands, "").conflict.ok()) return;
  std::vector<size_t> metadata_indexes;
  ExpressionList others;
  for (size_t i = 0; i < operands.size(); ++i) {
    if (function == expression::FunctionId::kSimpleCase &&
        expression::IsResultArgument(function, i, operands.size())) {
      continue;
    }
    if (IsMetadataText(operands[i], scope)) {
      metadata_indexes.push_back(i);
    } else {
      others.push_back(operands[i]);
    }
  }
  const expression::DerivedCollation derived = expression::DeriveCollation(others, "");
  if (derived.coercibility != Coercibility::kImplicit ||
      GetCollationInfo(derived.collation).character_set != CharacterSet::kUtf8mb4) {
    return;
  }
  for (const size_t index : metadata_indexes)
    operands[index] = ConvertToCollation(operands[index], derived.collation);
}

}  // namespace twinleaf::binder
