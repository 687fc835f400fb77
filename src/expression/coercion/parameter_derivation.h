#ifndef TWINLEAF_EXPRESSION_COERCION_PARAMETER_DERIVATION_H_
#define TWINLEAF_EXPRESSION_COERCION_PARAMETER_DERIVATION_H_

#include <span>
#include <vector>

#include "expression/expression.h"
#include "types/parameter_type.h"

namespace twinleaf::expression {

// Derives the types of a statement's parameter markers from their context, as MySQL 8.4 does.
//
// A marker is untyped until its reader is bound. So is a call whose type follows only from untyped
// arguments, such as `? + ?` or COALESCE(?, ?). Each method replaces the untyped expressions that
// it is given by typed ones, and leaves all others unchanged.
class ParameterDerivation {
 public:
  // Records the type of each marker in `*types`, by its index. A text marker has `collation`, that
  // of the connection.
  ParameterDerivation(std::vector<ParameterType>* types, Collation collation)
      : types_(*types), collation_(collation) {}

  ExpressionPtr MakeMarker(uint32_t index);

  // `usage` applies only if `operand` itself is a marker.
  Status DeriveFromType(const DataType& context, ExpressionPtr& operand,
                        ParameterType::Usage usage = ParameterType::Usage::kOperand);
  // For an operand without context, such as a select item: DOUBLE for arithmetic, and else text.
  Status DeriveDefault(ExpressionPtr& operand);
  // For rows of one size that are compared field by field.
  Status DeriveRows(std::span<ExpressionList> rows);
  // For the arguments of an operator, or of a scalar, aggregate or window function.
  // The arguments of an untyped call stay untyped.
  Status DeriveArguments(FunctionId function, ExpressionList& arguments);
  // The last of `arguments` is the ELSE, or a NULL that is no context unless `has_else`.
  Status DeriveCase(bool has_operand, bool has_else, ExpressionList& arguments);

 private:
  using Operands = std::vector<ExpressionPtr*>;

  Status DeriveFromContext(const ParameterType& context, ExpressionPtr& operand);
  // The first of `operands` that has a type is the context of all. Without one they are text.
  Status DeriveFromPeers(const Operands& operands);
  // Like DeriveFromPeers(), but does nothing if all of `operands` are untyped.
  Status DeriveFromTypedPeer(const Operands& operands);
  Status DeriveArithmetic(FunctionId function, ExpressionList& arguments);

  std::vector<ParameterType>& types_;
  Collation collation_;
};

// Returns the node that reads parameter `index`, which has the converted `value`. `fits` is the
// result of FitDerivedTypes(), and `collation` is that of the connection.
StatusOr<ExpressionPtr> MakeDerivedParameter(uint32_t index, const Value& value,
                                             const ParameterType& derived, bool fits,
                                             Collation collation);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_PARAMETER_DERIVATION_H_
