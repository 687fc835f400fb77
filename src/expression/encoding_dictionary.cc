#include "expression/encoding_dictionary.h"

#include <algorithm>

// A reference is the 1-based number of an earlier entry, or zero before a new one.
namespace twinleaf::expression {
namespace {

bool IsLong(const Expression& constant) {
  const Value& value = constant.constant();
  const bool has_text = value.kind() == ValueKind::kString || value.kind() == ValueKind::kJson;
  return has_text && value.GetString().size() >= 256;
}

}  // namespace

void EncodingDictionary::WriteType(const DataType& type, ByteWriter& writer) {
  const auto found =
      !type.HasMembers() ? types_.end() : std::ranges::find_if(types_, [&](const DataType& other) {
        return other.members == type.members && other == type;
      });
  if (found != types_.end()) return writer.WriteVarint(found - types_.begin() + 1);
  writer.WriteVarint(0);
  WriteDataType(type, writer);
  if (type.HasMembers()) types_.push_back(type);
}

DataType EncodingDictionary::ReadType(ByteReader& reader) {
  const uint64_t number = reader.ReadVarint();
  if (number > types_.size()) reader.MarkFailed();
  if (number != 0 && reader.ok()) return types_[number - 1];
  DataType type = ReadDataType(reader);
  if (type.HasMembers()) types_.push_back(type);
  return type;
}

bool EncodingDictionary::WriteConstantReference(const Expression& constant, ByteWriter& writer) {
  size_t number = 0;
  if (IsLong(constant)) {
    const auto [entry, is_new] =
        constant_numbers_.try_emplace(&constant, constant_numbers_.size() + 1);
    if (!is_new) number = entry->second;
  }
  writer.WriteVarint(number);
  return number != 0;
}

ExpressionPtr EncodingDictionary::ReadConstantReference(ByteReader& reader) const {
  const uint64_t number = reader.ReadVarint();
  if (number > constants_.size()) reader.MarkFailed();
  return number != 0 && reader.ok() ? constants_[number - 1] : nullptr;
}

void EncodingDictionary::AddConstant(const ExpressionPtr& constant) {
  if (IsLong(*constant)) constants_.push_back(constant);
}

}  // namespace twinleaf::expression
