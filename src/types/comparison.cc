#include "types/comparison.h"

#include <algorithm>

#include "types/conversion.h"
#include "types/json.h"

namespace twinleaf {
namespace {

template <typename T>
int CompareScalars(T left, T right) {
  return left < right ? -1 : static_cast<int>(left > right);
}

}  // namespace

int CompareValues(const Value& left, const Value& right, const DataType& type) {
  if (left.is_null() || right.is_null()) return CompareScalars(!left.is_null(), !right.is_null());
  switch (left.kind()) {
    case ValueKind::kString:
      if (type.HasMembers()) {
        return CompareScalars(GetMemberNumber(type, left), GetMemberNumber(type, right));
      }
      return CompareStrings(left.GetString(), right.GetString(), type.collation);
    case ValueKind::kJson:
      return GetJsonSortKey(GetJsonDocument(left)).compare(GetJsonSortKey(GetJsonDocument(right)));
    case ValueKind::kDate:
    case ValueKind::kDateTime:
    case ValueKind::kTimestamp:
    case ValueKind::kTime:
      return CompareScalars(left.GetInt(), right.GetInt());
    default:
      return CompareNumbers(left, right);
  }
}

int CompareNumbers(const Value& left, const Value& right) {
  if (left.kind() <= ValueKind::kUint && right.kind() <= ValueKind::kUint) {
    return CompareScalars(left.GetInt128(), right.GetInt128());
  }
  if (left.kind() == ValueKind::kDouble || right.kind() == ValueKind::kDouble) {
    return CompareScalars(ConvertToDouble(left), ConvertToDouble(right));
  }
  return ConvertToDecimal(left).Compare(ConvertToDecimal(right));
}

DataType GetComparisonType(const DataType& left, const DataType& right) {
  if (left.id == TypeId::kNull || right.id == TypeId::kNull) return MergeTypes(left, right);
  if (left.id == TypeId::kJson || right.id == TypeId::kJson) return DataType::Json();
  if (left.IsString() && right.IsString()) {
    return DataType::Text(kLongTextLength,
                          right.IsBinaryString() ? Collation::kBinary : left.collation);
  }
  if (!left.IsNumeric() && !right.IsNumeric()) {
    const TypeId id = left.id == right.id && left.id != TypeId::kDate ? left.id
                      : left.HasDate() || right.HasDate()             ? TypeId::kDateTime
                                                                      : TypeId::kTime;
    return DataType::Temporal(id, kMaxFractionalDigits);
  }
  if (left.IsFloatingPoint() || right.IsFloatingPoint()) return DataType::Double();
  if (left.IsInteger() && right.IsInteger() && left.is_unsigned == right.is_unsigned) {
    return DataType::BigInt(left.is_unsigned);
  }
  // An exact number and a text compare exactly too, so that '9007199254740993' finds its BIGINT.
  const bool has_text = left.IsString() || right.IsString();
  return DataType::Numeric(kMaxDecimalPrecision,
                           has_text ? kMaxDecimalScale : std::max(left.scale, right.scale));
}

bool IsUnchangedValue(const Value& new_value, const Value& old_value) {
  if (new_value == old_value) return true;
  if (new_value.kind() != ValueKind::kJson || old_value.kind() != ValueKind::kJson) return false;
  // A DECIMAL in a document becomes a DOUBLE when a client writes its text back.
  std::string new_text;
  std::string old_text;
  AppendJsonText(new_value, &new_text);
  AppendJsonText(old_value, &old_text);
  return new_text == old_text && CompareValues(new_value, old_value, DataType::Json()) == 0;
}

}  // namespace twinleaf
