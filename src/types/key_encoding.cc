#include "types/key_encoding.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "types/coercion.h"
#include "types/json.h"
#include "types/weight_table.h"

// A part starts with a tag, which is zero for NULL. A descending part has every bit inverted.
//
//   integer, date, time, ENUM, SET   0x80 + n, or 0x7f - n if negative; n big-endian bytes
//   floating point                   1; 8 bytes
//   DECIMAL                          1, 2 or 3 by sign; unless zero: the exponent, pairs of digits
//                                    plus 1, and a zero byte, all inverted if negative
//   text, JSON                       1; the sort key, which ends with its only zero byte
namespace twinleaf {
namespace {

constexpr uint8_t kNullKeyTag = 0;
constexpr uint8_t kPresentTag = 1;
constexpr uint8_t kZeroIntegerTag = 0x80;
enum DecimalTag : uint8_t { kNegativeDecimal = 1, kZeroDecimal = 2, kPositiveDecimal = 3 };
constexpr int kExponentBias = 128;
constexpr uint64_t kSignBit = uint64_t{1} << 63;

void InvertFrom(size_t offset, std::string* bytes) {
  for (; offset < bytes->size(); ++offset) (*bytes)[offset] = static_cast<char>(~(*bytes)[offset]);
}

void AppendInteger(uint64_t bits, bool negative, std::string* key) {
  const int byte_count = (std::bit_width(negative ? ~bits : bits) + 7) / 8;
  char bytes[1 + sizeof(bits)];
  const uint64_t big_endian = __builtin_bswap64(bits);
  std::memcpy(bytes + 1, &big_endian, sizeof(big_endian));
  char* const start = bytes + sizeof(bits) - byte_count;
  *start =
      static_cast<char>(negative ? kZeroIntegerTag - 1 - byte_count : kZeroIntegerTag + byte_count);
  key->append(start, 1 + byte_count);
}

void AppendDecimal(const Decimal& number, std::string* key) {
  if (number.is_zero()) {
    key->push_back(kZeroDecimal);
    return;
  }
  key->push_back(number.is_negative() ? kNegativeDecimal : kPositiveDecimal);
  const size_t start = key->size();
  std::string digits = number.GetDigits();
  key->push_back(
      static_cast<char>(kExponentBias + static_cast<int>(digits.size()) - number.scale()));
  digits.resize(digits.find_last_not_of('0') + 1);
  if (digits.size() % 2 != 0) digits.push_back('0');
  for (size_t i = 0; i < digits.size(); i += 2) {
    key->push_back(static_cast<char>((digits[i] - '0') * 10 + (digits[i + 1] - '0') + 1));
  }
  key->push_back('\0');
  if (number.is_negative()) InvertFrom(start, key);
}

KeyMatch ConvertToIntegerKey(const Value& operand, const DataType& column, Value* key_value) {
  Int128 integer = 0;
  KeyMatch match = KeyMatch::kExact;
  if (operand.kind() <= ValueKind::kUint) {
    integer = operand.GetInt128();
  } else if (operand.kind() == ValueKind::kDouble) {
    // Above 2^53 several integers equal the same double.
    const bool is_wide = column.id == TypeId::kBigInt || column.id == TypeId::kBit;
    if (is_wide && std::abs(operand.GetDouble()) >= 0x1p53) return KeyMatch::kUnusable;
    integer = static_cast<int64_t>(std::floor(std::clamp(operand.GetDouble(), -0x1p53, 0x1p53)));
    if (static_cast<double>(integer) != operand.GetDouble()) match = KeyMatch::kRoundedDown;
  } else {
    const Decimal number = ConvertToDecimal(operand);
    integer = number.ToInteger(Rounding::kFloor);
    if (number != Decimal(integer, 0)) match = KeyMatch::kRoundedDown;
  }
  const IntegerRange range = GetIntegerRange(DataType::BigInt(column.is_unsigned));
  if (integer < range.min) match = KeyMatch::kRoundedUp;
  if (integer > range.max) match = KeyMatch::kRoundedDown;
  key_value->SetScalar(GetValueKind(column),
                       static_cast<uint64_t>(std::clamp(integer, range.min, range.max)));
  return match;
}

KeyMatch ConvertToDateKey(const Value& operand, const DataType& column,
                          const ConversionContext& context, Value* key_value) {
  if (operand.kind() == GetValueKind(column)) {
    *key_value = operand;
    return KeyMatch::kExact;
  }
  // A comparison reads an invalid date as the zero date.
  DateTime local = ConvertToDateTime(operand, context).value_or(ParsedDateTime()).value;
  if (operand.kind() == ValueKind::kString && !context.Allows(local)) local = {};
  if (column.id == TypeId::kDate) {
    *key_value = Value::FromDate(local);
    return local.GetTimeOfDay() == 0 ? KeyMatch::kExact : KeyMatch::kRoundedDown;
  }
  if (column.id == TypeId::kDateTime) {
    *key_value = Value::FromDateTime(local);
    return KeyMatch::kExact;
  }
  const bool keeps_order =
      context.time_zone.is_utc() || local == DateTime() ||
      (!local.HasZeroPart() && local.year > 0 && context.time_zone.IsUnique(local));
  if (!keeps_order) return KeyMatch::kUnusable;
  *key_value = Value::Timestamp(context.time_zone.ConvertToUtc(local));
  return KeyMatch::kExact;
}

// The digits up to which distinct decimals are distinct doubles.
constexpr uint32_t kExactDoubleDigits = std::numeric_limits<double>::digits10;

}  // namespace

void AppendKeyPart(const Value& value, const DataType& type, SortOrder order, std::string* key) {
  const size_t start = key->size();
  switch (value.kind()) {
    case ValueKind::kNull:
      key->push_back(kNullKeyTag);
      break;
    case ValueKind::kDouble: {
      const auto bits = std::bit_cast<uint64_t>(value.GetDouble() + 0.0);  // -0 becomes 0.
      key->push_back(kPresentTag);
      ByteWriter(key).WriteBigEndian((bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
      break;
    }
    case ValueKind::kDecimal:
      AppendDecimal(value.GetDecimal(), key);
      break;
    case ValueKind::kString:
      if (type.HasMembers()) {
        AppendInteger(GetMemberNumber(type, value), false, key);
      } else {
        key->push_back(kPresentTag);
        AppendSortKey(value.GetString(), type.collation, key);
      }
      break;
    case ValueKind::kJson:
      key->push_back(kPresentTag);
      AppendSortKey(GetJsonSortKey(GetJsonDocument(value)), Collation::kBinary, key);
      break;
    default:
      AppendInteger(value.GetUint(), value.kind() != ValueKind::kUint && value.GetInt() < 0, key);
  }
  if (order == SortOrder::kDescending) InvertFrom(start, key);
}

std::optional<Value> ReadIntegerKeyPart(std::string_view* key) {
  ByteReader reader(*key);
  const auto tag = reader.ReadFixed<uint8_t>();
  const bool negative = tag < kZeroIntegerTag;
  const size_t byte_count = negative ? kZeroIntegerTag - 1 - tag : tag - kZeroIntegerTag;
  uint64_t bits = negative ? UINT64_MAX : 0;
  for (const char byte : reader.ReadRaw(byte_count)) bits = bits << 8 | static_cast<uint8_t>(byte);
  if (!reader.ok() || byte_count > sizeof(bits)) return std::nullopt;
  *key = reader.remaining();
  return negative ? Value::Int(static_cast<int64_t>(bits)) : Value::Uint(bits);
}

void AppendTruncatedKeyPart(std::string_view text, Collation collation, size_t max_size,
                            std::string* key) {
  // Weighs only the characters that decide the result. With PAD SPACE, the bytes of a space depend
  // on the next other weight.
  const CollationInfo& info = GetCollationInfo(collation);
  const WeightTable& table = WeightTable::GetLevels(info.weighting)[0];
  size_t offset = text.size() <= max_size ? text.size() : 0;
  for (size_t weight_size = 0; offset < text.size();) {
    const std::string_view weight = table.ReadWeight(text, &offset);
    weight_size += weight.size();
    if (weight_size >= max_size && !weight.empty() &&
        !(info.pads_with_spaces && weight == table.space_weight())) {
      break;
    }
  }
  key->push_back(kPresentTag);
  const size_t max_end = key->size() + max_size;
  AppendSortKey(text.substr(0, offset), collation, key);
  if (key->size() <= max_end) return;
  key->resize(max_end);
  key->push_back('\0');
}

uint64_t HashShardKey(std::string_view encoded_shard_key) {
  return XXH3_64bits(encoded_shard_key.data(), encoded_shard_key.size());
}

bool CanUseKey(const DataType& column, const DataType& operand, bool is_range) {
  if (operand.id == TypeId::kNull) return true;
  if (column.id == TypeId::kJson || operand.id == TypeId::kJson) return false;
  if (column.IsString()) {
    return operand.IsString() && column.id != TypeId::kSet &&
           (column.id != TypeId::kEnum || !is_range) &&
           (!operand.IsBinaryString() || column.IsBinaryString());
  }
  if (column.HasDate()) return !operand.IsNumeric();
  if (column.id == TypeId::kTime) {
    // Text that is no valid TIME compares as text, which has another order.
    return operand.id == TypeId::kTime || (operand.IsString() && !is_range);
  }
  if (column.id == TypeId::kDecimal && operand.IsFloatingPoint())
    return column.length <= kExactDoubleDigits;
  // A binary string can be a hexadecimal literal, which is a number of another value.
  return operand.IsNumeric() ||
         (operand.IsString() && !operand.HasMembers() && !operand.IsBinaryString());
}

KeyMatch ConvertToKeyValue(const Value& operand, const DataType& column,
                           const ConversionContext& context, Value* key_value) {
  if (operand.is_null()) {
    key_value->SetNull();
    return KeyMatch::kNull;
  }
  const bool is_text = operand.kind() == ValueKind::kString;
  const bool is_number = operand.kind() <= ValueKind::kDecimal;
  if (column.IsNumeric()) {
    if (!is_number && !is_text) return KeyMatch::kUnusable;
    if (column.IsInteger()) return ConvertToIntegerKey(operand, column, key_value);
    if (column.IsFloatingPoint()) {
      key_value->SetDouble(ConvertToDouble(operand));
      return KeyMatch::kExact;
    }
    if (operand.kind() == ValueKind::kDouble && column.length > kExactDoubleDigits)
      return KeyMatch::kUnusable;
    const Decimal number = ConvertToDecimal(operand);
    const Decimal rounded = number.Rescale(column.scale, Rounding::kFloor);
    key_value->SetDecimal(rounded);
    return rounded == number ? KeyMatch::kExact : KeyMatch::kRoundedDown;
  }
  if (is_number || operand.kind() == ValueKind::kJson) return KeyMatch::kUnusable;
  if (column.HasDate()) return ConvertToDateKey(operand, column, context, key_value);
  if (column.id == TypeId::kTime && (is_text || operand.kind() == ValueKind::kTime)) {
    const std::optional<ParsedTime> parsed = ConvertToTime(operand, context);
    const bool is_valid =
        parsed && !parsed->has_trailing_text && std::abs(parsed->value) <= kMaxTime;
    *key_value = Value::Time(is_valid ? parsed->value : 0);
    return is_valid ? KeyMatch::kExact : KeyMatch::kRoundedDown;
  }
  if (!is_text || !column.IsString() || column.id == TypeId::kSet) return KeyMatch::kUnusable;
  *key_value = operand;
  // Text that names no member has the key of the error value, which only blank text can equal.
  if (column.id == TypeId::kEnum && GetMemberNumber(column, operand.GetString()) == 0 &&
      CompareStrings(operand.GetString(), "", column.collation) != 0) {
    return KeyMatch::kRoundedDown;
  }
  return KeyMatch::kExact;
}

}  // namespace twinleaf
