#ifndef TWINLEAF_EXPRESSION_ENCODING_DICTIONARY_H_
#define TWINLEAF_EXPRESSION_ENCODING_DICTIONARY_H_

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/bytes.h"
#include "expression/expression.h"
#include "types/data_type.h"

namespace twinleaf::expression {

// Encodes the members of an ENUM or SET, and a constant node, once for all their uses in a program.
// One object either writes or reads. What it has written must outlive its later calls.
class EncodingDictionary {
 public:
  void WriteType(const DataType& type, ByteWriter& writer);
  DataType ReadType(ByteReader& reader);

  // Writes a reference to an earlier use of `constant`. Returns false if its encoding must follow.
  bool WriteConstantReference(const Expression& constant, ByteWriter& writer);
  // Returns null if an encoding follows, whose node must then be given to AddConstant().
  ExpressionPtr ReadConstantReference(ByteReader& reader) const;
  void AddConstant(const ExpressionPtr& constant);

 private:
  std::vector<DataType> types_;
  absl::flat_hash_map<const Expression*, size_t> constant_numbers_;  // For writing.
  std::vector<ExpressionPtr> constants_;                             // For reading.
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_ENCODING_DICTIONARY_H_
