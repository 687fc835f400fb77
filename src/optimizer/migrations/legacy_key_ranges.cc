#include "optimizer/migrations/legacy_key_ranges.h"

#include <algorithm>

#include "types/key_encoding.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::optimizer {

bool HasLegacyOperand(const Expression& column, const Expression& value) {
  const StatusOr<DataType> comparison = expression::GetComparisonType(*column, *value);
  return column->type().IsString() &&
         CanUseKey(column->type(), value->type(), /*is_range=*/false) && comparison.ok() &&
         IsLegacyVersionOf(comparison->collation, column->type().collation);
}

std::optional<uint32_t> GetLegacySuffixLength(const DataType& column) {
  constexpr uint32_t kMaxKeyLength = 3072;
  if (GetCollationInfo(column.collation).weighting != Weighting::kIcuRoot) return std::nullopt;
  return std::clamp<uint32_t>(column.length, 1, kMaxKeyLength);
}

}  // namespace twinleaf::optimizer
