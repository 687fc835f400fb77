#ifndef TWINLEAF_EXPRESSION_AGGREGATES_EXACT_DOUBLE_H_
#define TWINLEAF_EXPRESSION_AGGREGATES_EXACT_DOUBLE_H_

#include <absl/container/inlined_vector.h>

#include "base/bytes.h"

namespace twinleaf::expression {

// A sum of doubles without rounding errors, so that the order of the terms has no effect. It is a
// floating-point expansion (Shewchuk): a few doubles of increasing magnitude whose bits do not
// overlap. After an overflow, Round() is not finite.
class ExactDouble {
 public:
  static ExactDouble Read(ByteReader& reader);
  void Write(ByteWriter& writer) const;

  void Add(double term);
  void Add(const ExactDouble& other);
  void AddProduct(double left, double right);
  void AddProduct(const ExactDouble& left, double right);
  void SubtractSquare(const ExactDouble& other);

  // Returns the nearest double. A tie goes to the even one.
  double Round() const;

 private:
  absl::InlinedVector<double, 6> parts_;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_AGGREGATES_EXACT_DOUBLE_H_
