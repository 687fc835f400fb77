#ifndef TWINLEAF_EXPRESSION_CALL_COST_H_
#define TWINLEAF_EXPRESSION_CALL_COST_H_

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/node_memory.h"
#include "expression/evaluation_context.h"
#include "expression/function_id.h"
#include "types/value.h"

namespace twinleaf::expression {

// Estimates the steps whose duration depends on the size of their values.

// How the work of a function grows with its arguments.
enum class CostModel : uint8_t {
  kLinear,
  kSearch,      // With the product of the size of its first argument and that of the others.
  kRegex,       // Backtracking makes even a short call expensive.
  kRepetition,  // With its integer argument.
  kJson,        // Linear, but it builds a tree.
  kJsonSearch,
  kFulltext,  // Linear, but it computes collation keys. The function counts its phrases itself.
};

CostModel GetCostModel(FunctionId id);
StepCost EstimateCallCost(CostModel model, RowView arguments);
StepCost EstimateConversionCost(const Value& value, bool parses_json);

// Returns the result of `convert`, which converts `value`, and counts its work.
template <typename Convert>
Status RunConversion(const Value& value, bool parses_json, EvaluationContext& context,
                     Convert convert) {
  constexpr size_t kMinCountedSize = 1024;
  if (value.GetHeapSize() < kMinCountedSize) [[likely]] {
    return convert();
  }
  context.RunStep(EstimateConversionCost(value, parses_json), [&] { context.Fail(convert()); });
  return context.TakeError();
}

// For a function whose result can be much larger than its arguments. Makes `memory` cover the
// building of `result_size` bytes, or fails with error 1041.
Status ReserveResultMemory(size_t result_size, MemoryReservation& memory);

// Returns an upper bound of the character sets of a regular expression, each of which is expensive
// to compile.
size_t CountCharacterSets(std::string_view pattern);

class Expression;

// For the binder, which can run on an event loop. Returns NULL unless `expression` is a constant
// whose evaluation is short and succeeds.
Value EvaluateShortConstant(const Expression& expression);

// A value of this size counts against the memory budget for as long as it exists.
inline constexpr size_t kMinCheckedResultSize = size_t{32} << 10;

// Records an error in `context` if `result` is large and the node's memory budget is exceeded.
void CheckResultMemory(const Value& result, EvaluationContext& context);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_CALL_COST_H_
