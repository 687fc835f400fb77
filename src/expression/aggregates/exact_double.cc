#include "expression/aggregates/exact_double.h"

#include <cmath>
#include <utility>

namespace twinleaf::expression {

ExactDouble ExactDouble::Read(ByteReader& reader) {
  ExactDouble sum;
  sum.parts_.resize(reader.ReadCount());
  for (double& part : sum.parts_) part = reader.ReadFixed<double>();
  return sum;
}

void ExactDouble::Write(ByteWriter& writer) const {
  writer.WriteVarint(parts_.size());
  for (const double part : parts_) writer.WriteFixed(part);
}

void ExactDouble::Add(double term) {
  size_t part_count = 0;
  for (const double part : parts_) {
    const double sum = term + part;
    const double added = sum - term;
    const double error = (term - (sum - added)) + (part - added);
    if (error != 0) parts_[part_count++] = error;
    term = sum;
  }
  if (!std::isfinite(term)) part_count = 0;
  while (parts_.size() > part_count) parts_.pop_back();
  if (term != 0) parts_.push_back(term);
}

void ExactDouble::Add(const ExactDouble& other) {
  for (const double part : other.parts_) Add(part);
}

void ExactDouble::AddProduct(double left, double right) {
  const double product = left * right;
  Add(product);
  Add(std::fma(left, right, -product));
}

void ExactDouble::AddProduct(const ExactDouble& left, double right) {
  for (const double part : left.parts_) AddProduct(part, right);
}

void ExactDouble::SubtractSquare(const ExactDouble& other) {
  for (const double part : other.parts_) AddProduct(other, -part);
}

double ExactDouble::Round() const {
  double sum = 0;
  double error = 0;
  size_t remaining_count = parts_.size();
  while (remaining_count > 0 && error == 0) {
    const double part = parts_[--remaining_count];
    const double previous = std::exchange(sum, sum + part);
    error = part - (sum - previous);
  }
  // If `error` is exactly half of the last bit, the smaller parts break the tie.
  const double neighbor = sum + 2 * error;
  const bool is_past_tie = remaining_count > 0 && neighbor - sum == 2 * error &&
                           (parts_[remaining_count - 1] < 0) == (error < 0);
  return is_past_tie ? neighbor : sum;
}

}  // namespace twinleaf::expression
