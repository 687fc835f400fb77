#ifndef TWINLEAF_EXPRESSION_BATCH_KERNELS_H_
#define TWINLEAF_EXPRESSION_BATCH_KERNELS_H_

#include <cstdint>
#include <span>

#include "expression/batch/batch_evaluator.h"
#include "expression/operands/comparand.h"

// The implementations of Expression::ComputeBatch(). They cover only the cases in which SQL agrees
// with the arithmetic of the processor, and return false in all others. Internal to this library.
namespace twinleaf::expression {

// The results of Comparand::Compare() for which a relation is true.
struct AcceptedOrders {
  bool less = false;
  bool equal = false;
  bool greater = false;
};

// Compares `left` with each comparand, and combines the results with OR if `is_disjunction` and
// otherwise with AND. The last of `orders` also applies to all further comparands.
bool CompareVectors(const Expression& left, std::span<const Comparand> comparands,
                    std::span<const AcceptedOrders> orders, bool is_disjunction,
                    BatchEvaluator& batch, ScalarVector& result);

// OR if `is_disjunction`, and otherwise AND.
bool CombineTruthVectors(const ExpressionList& operands, bool is_disjunction, BatchEvaluator& batch,
                         ScalarVector& result);

enum class Truth : uint8_t { kFalse, kTrue, kUnknown };

// The result of a truth test for each state of its operand.
struct TruthTable {
  Truth if_null = Truth::kUnknown;
  Truth if_false = Truth::kFalse;
  Truth if_true = Truth::kTrue;
};

bool TestTruthVector(const Expression& operand, TruthTable table, BatchEvaluator& batch,
                     ScalarVector& result);

// CASE with conditions. The last of `results` is that of ELSE.
bool ChooseVectorElements(const ExpressionList& conditions, const ExpressionList& results,
                          BatchEvaluator& batch, ScalarVector& result);

bool CoalesceVectors(const ExpressionList& operands, BatchEvaluator& batch, ScalarVector& result);

// The arithmetic operator `node`, whose converted operands are `left` and `right`.
bool CalculateVector(const Expression& node, const Expression& left, const Expression& right,
                     BatchEvaluator& batch, ScalarVector& result);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_BATCH_KERNELS_H_
