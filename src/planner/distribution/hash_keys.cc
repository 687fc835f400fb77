#include "planner/distribution/hash_keys.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using expression::kVolatile;

}  // namespace

std::vector<plan::HashKey> FindHashKeys(const ExpressionList& links, const SlotSet& build_slots,
                                        const SlotSet& probe_slots) {
  std::vector<plan::HashKey> keys;
  for (const Expression& link : links) {
    if (!link->IsCall(FunctionId::kEqual) || link->HasAny(kVolatile)) continue;
    Expression build = link->arguments()[0];
    Expression probe = link->arguments()[1];
    if (ReadsAny(probe, build_slots)) std::swap(build, probe);
    if (ReadsAny(probe, build_slots) || ReadsAny(build, probe_slots)) continue;
    const DataType& build_type = build->type();
    const DataType& probe_type = probe->type();
    const StatusOr<DataType> type = expression::GetComparisonType(*build, *probe);
    if (!type.ok()) continue;
    if (build_type.IsString() && probe_type.IsString()) {
      keys.push_back({build, probe, DataType::Text(kLongTextLength, type->collation)});
    } else if (build_type.IsNumeric() && probe_type.IsNumeric() &&
               !(build_type.IsInteger() && probe_type.IsInteger())) {
      keys.push_back({ConvertTo(build, DataType::Double()), ConvertTo(probe, DataType::Double()),
                      DataType::Double()});
    } else if (HaveSameKeyEncoding(build_type, probe_type)) {
      keys.push_back({build, probe, build_type.WithNullable(true)});
    }
  }
  return keys;
}

}  // namespace twinleaf::planner
