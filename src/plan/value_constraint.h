#ifndef TWINLEAF_PLAN_VALUE_CONSTRAINT_H_
#define TWINLEAF_PLAN_VALUE_CONSTRAINT_H_

#include <string>
#include <vector>

#include "base/key_range.h"
#include "plan/node.h"

namespace twinleaf::plan {

// Returns the bytes that stand for `value` in the results of EvaluateConstraint().
std::string EncodeValueKey(const Value& value, const DataType& type);

// Returns sorted, disjoint ranges with at least the values of `constraint`, which reads no slot. An
// operand that fails restricts nothing.
std::vector<KeyRange> EvaluateConstraint(const ValueConstraint& constraint,
                                         expression::EvaluationContext& context);

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_VALUE_CONSTRAINT_H_
