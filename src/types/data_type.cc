#include "types/data_type.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/errors.h"
#include "types/data_type.pb.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

constexpr uint32_t kMaxCharLength = 255;
constexpr size_t kMaxSetMembers = 64;

DataType MakeString(TypeId id, uint32_t length, Collation collation) {
  return {.id = id, .collation = collation, .length = length};
}

DataType MakeWithMembers(TypeId id, std::vector<std::string> members, Collation collation) {
  DataType type = MakeString(id, 0, collation);
  for (std::string& member : members) {
    if (collation != Collation::kBinary) member.resize(TrimTrailingSpaces(member).size());
    const auto length = static_cast<uint32_t>(CountCharacters(member));
    type.length = id == TypeId::kEnum ? std::max(type.length, length) : type.length + length + 1;
  }
  if (id == TypeId::kSet && type.length > 0) --type.length;
  type.members = std::make_shared<const std::vector<std::string>>(std::move(members));
  return type;
}

Status ValidateMembers(const DataType& type, std::string_view column_name) {
  if (type.id == TypeId::kSet && type.members->size() > kMaxSetMembers) {
    return MakeError(errors::kTooManySetMembers, "Too many strings for column {} and SET",
                     column_name);
  }
  std::set<std::string> keys;
  for (const std::string& member : *type.members) {
    if (type.id == TypeId::kSet && member.find(',') != std::string::npos) {
      return MakeError(errors::kIllegalValue, "Illegal set '{}' value found during parsing",
                       member);
    }
    std::string key;
    AppendSortKey(member, type.collation, &key);
    if (!keys.insert(key).second) {
      return MakeError(errors::kDuplicateMember, "Column '{}' has duplicated value '{}' in {}",
                       column_name, member, type.id == TypeId::kSet ? "SET" : "ENUM");
    }
  }
  return OkStatus();
}

// Returns whether a type that was read from a disk or a peer is safe to use.
bool IsWellFormed(const DataType& type) {
  if (type.id > TypeId::kJson || type.scale > kFloatingScale) return false;
  if (type.IsTemporal()) return type.scale <= kMaxFractionalDigits;
  if (type.id == TypeId::kDecimal)
    return type.length <= kMaxDecimalPrecision && type.scale <= type.length;
  if (type.id == TypeId::kBit) return type.length <= 64;
  if (type.HasMembers()) {
    return type.members != nullptr && !type.members->empty() &&
           (type.id == TypeId::kEnum || type.members->size() <= kMaxSetMembers);
  }
  return true;
}

DataType MergeNumericTypes(const DataType& left, const DataType& right) {
  if (left.IsFloatingPoint() || right.IsFloatingPoint()) {
    const auto fits_float = [](const DataType& type) {
      return type.id != TypeId::kDouble && type.id != TypeId::kDecimal && type.id != TypeId::kInt &&
             type.id != TypeId::kBit;
    };
    // In MySQL, a BIGINT fits only after the FLOAT, as in IFNULL(float_column, 0).
    const bool is_float = fits_float(left) && fits_float(right) && left.id != TypeId::kBigInt;
    DataType merged = is_float ? DataType::Float() : DataType::Double();
    merged.scale = std::max(left.scale, right.scale);
    return merged;
  }
  if (left.IsInteger() && right.IsInteger()) {
    const auto get_width = [](const DataType& type) {
      if (type.id == TypeId::kYear) return TypeId::kSmallInt;
      return type.id == TypeId::kBit ? TypeId::kBigInt : type.id;
    };
    if (left.id == right.id && left.is_unsigned == right.is_unsigned) {
      return GetDisplayLength(left) >= GetDisplayLength(right) ? left : right;
    }
    const TypeId width = std::max(get_width(left), get_width(right));
    if (left.is_unsigned == right.is_unsigned) return DataType::Integer(width, left.is_unsigned);
    if (get_width(left.is_unsigned ? left : right) < width) return DataType::Integer(width);
    if (width != TypeId::kBigInt)
      return DataType::Integer(static_cast<TypeId>(static_cast<int>(width) + 1));
  }
  const int scale = std::max(left.scale, right.scale);
  return DataType::Numeric(
      std::max(GetNumericPrecision(left) - left.scale, GetNumericPrecision(right) - right.scale) +
          scale,
      scale);
}

Collation MergeCollations(const DataType& left, const DataType& right) {
  const auto is_text = [](const DataType& type) {
    return type.IsString() || type.id == TypeId::kJson;
  };
  const auto get_collation = [](const DataType& type) {
    return type.id == TypeId::kJson ? Collation::kUtf8mb4Bin : type.collation;
  };
  if (!is_text(left)) return is_text(right) ? get_collation(right) : kDefaultCollation;
  return right.IsBinaryString() ? Collation::kBinary : get_collation(left);
}

DataType MergeNonNullTypes(const DataType& left, const DataType& right) {
  if (left.id == TypeId::kNull) return right;
  if (right.id == TypeId::kNull || left.WithNullable(right.nullable) == right) return left;
  if (left.IsNumeric() && right.IsNumeric()) return MergeNumericTypes(left, right);
  if (left.IsTemporal() && right.IsTemporal()) {
    return DataType::Temporal(left.id == right.id ? left.id : TypeId::kDateTime,
                              std::max(left.scale, right.scale));
  }
  const uint32_t length = std::max(GetMaxTextLength(left), GetMaxTextLength(right));
  const Collation collation = MergeCollations(left, right);
  const auto is_large = [](const DataType& type) {
    return type.id == TypeId::kText || type.id == TypeId::kJson;
  };
  return is_large(left) || is_large(right) ? DataType::Text(length, collation)
                                           : DataType::Varchar(length, collation);
}

}  // namespace

DataType DataType::Integer(TypeId id, bool is_unsigned) {
  return {.id = id, .is_unsigned = is_unsigned};
}

DataType DataType::Boolean() { return {.id = TypeId::kBigInt, .length = 1}; }
DataType DataType::Year() { return {.id = TypeId::kYear, .is_unsigned = true}; }

DataType DataType::Bit(uint32_t bit_count) {
  return {.id = TypeId::kBit, .is_unsigned = true, .length = bit_count};
}

DataType DataType::Numeric(int precision, int scale) {
  scale = std::clamp(scale, 0, kMaxDecimalScale);
  precision = std::clamp(precision, std::max(scale, 1), kMaxDecimalPrecision);
  return {.id = TypeId::kDecimal,
          .scale = static_cast<uint8_t>(scale),
          .length = static_cast<uint32_t>(precision)};
}

DataType DataType::Float() { return {.id = TypeId::kFloat, .scale = kFloatingScale}; }
DataType DataType::Double() { return {.id = TypeId::kDouble, .scale = kFloatingScale}; }

DataType DataType::Temporal(TypeId id, int fractional_digits) {
  return {.id = id, .scale = static_cast<uint8_t>(id == TypeId::kDate ? 0 : fractional_digits)};
}

DataType DataType::Char(uint32_t length, Collation collation) {
  return MakeString(TypeId::kChar, length, collation);
}

DataType DataType::Varchar(uint32_t length, Collation collation) {
  return MakeString(TypeId::kVarchar, length, collation);
}

DataType DataType::Text(uint32_t max_bytes, Collation collation) {
  for (const uint32_t limit : {kTinyTextLength, kTextLength, kMediumTextLength}) {
    if (max_bytes <= limit) return MakeString(TypeId::kText, limit, collation);
  }
  return MakeString(TypeId::kText, kLongTextLength, collation);
}

DataType DataType::Enum(std::vector<std::string> members, Collation collation) {
  return MakeWithMembers(TypeId::kEnum, std::move(members), collation);
}

DataType DataType::Set(std::vector<std::string> members, Collation collation) {
  return MakeWithMembers(TypeId::kSet, std::move(members), collation);
}

DataType DataType::Json() { return {.id = TypeId::kJson}; }

DataType DataType::HexLiteral(uint32_t byte_count) {
  return {.id = TypeId::kVarchar, .is_unsigned = true, .length = byte_count};
}

bool DataType::operator==(const DataType& other) const {
  return id == other.id && is_unsigned == other.is_unsigned && nullable == other.nullable &&
         scale == other.scale && collation == other.collation && length == other.length &&
         (members == other.members || (members && other.members && *members == *other.members));
}

Status ValidateColumnType(const DataType& type, std::string_view column_name) {
  if (type.HasMembers()) return ValidateMembers(type, column_name);
  if (type.id == TypeId::kChar || type.id == TypeId::kVarchar) {
    const uint32_t limit =
        type.id == TypeId::kChar
            ? kMaxCharLength
            : kTextLength / GetCollationInfo(type.collation).max_bytes_per_character;
    if (type.length <= limit) return OkStatus();
    return MakeError(errors::kColumnLengthTooBig,
                     "Column length too big for column '{}' (max = {}); use BLOB or TEXT instead",
                     column_name, limit);
  }
  const auto make_precision_error = [&](uint32_t precision, int limit) {
    return MakeError(errors::kPrecisionTooBig,
                     "Too-big precision {} specified for '{}'. Maximum is {}.", precision,
                     column_name, limit);
  };
  if (type.IsTemporal() && type.scale > kMaxFractionalDigits)
    return make_precision_error(type.scale, kMaxFractionalDigits);
  if (type.id == TypeId::kDecimal || (type.IsFloatingPoint() && type.length != 0)) {
    if (type.scale > kMaxDecimalScale) {
      return MakeError(errors::kScaleTooBig,
                       "Too big scale {} specified for column '{}'. Maximum is {}.", type.scale,
                       column_name, kMaxDecimalScale);
    }
    if (type.id == TypeId::kDecimal && type.length > kMaxDecimalPrecision)
      return make_precision_error(type.length, kMaxDecimalPrecision);
    if (type.scale > type.length) {
      return MakeError(errors::kScaleAbovePrecision,
                       "For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '{}').",
                       column_name);
    }
  }
  const uint32_t max_width = type.id == TypeId::kBit ? 64 : 255;
  if (type.IsNumeric() && type.length > max_width) {
    return MakeError(errors::kDisplayWidthTooBig,
                     "Display width out of range for column '{}' (max = {})", column_name,
                     max_width);
  }
  return OkStatus();
}

std::string_view GetTypeName(const DataType& type) {
  static constexpr std::string_view kNames[] = {
      "null", "tinyint", "smallint", "mediumint", "int",  "bigint",   "year",
      "bit",  "decimal", "float",    "double",    "date", "datetime", "timestamp",
      "time", "char",    "varchar",  "text",      "enum", "set",      "json"};
  const bool is_binary = type.collation == Collation::kBinary;
  if (type.id == TypeId::kText) {
    if (type.length <= kTinyTextLength) return is_binary ? "tinyblob" : "tinytext";
    if (type.length <= kTextLength) return is_binary ? "blob" : "text";
    if (type.length <= kMediumTextLength) return is_binary ? "mediumblob" : "mediumtext";
    return is_binary ? "longblob" : "longtext";
  }
  if (is_binary && type.id == TypeId::kChar) return "binary";
  if (is_binary && type.id == TypeId::kVarchar) return "varbinary";
  return kNames[static_cast<size_t>(type.id)];
}

std::string FormatType(const DataType& type) {
  std::string text(GetTypeName(type));
  const bool is_boolean = type.id == TypeId::kTinyInt && type.length == 1 && !type.is_unsigned;
  if (type.HasMembers()) {
    char separator = '(';
    for (const std::string& member : *type.members)
      text += std::exchange(separator, ',') + FormatStringLiteral(member);
    text += ')';
  } else if (type.id == TypeId::kDecimal || (type.IsFloatingPoint() && type.length != 0)) {
    text += fmt::format("({},{})", type.length, type.scale);
  } else if (is_boolean || type.id == TypeId::kBit || type.id == TypeId::kChar ||
             type.id == TypeId::kVarchar) {
    text += fmt::format("({})", type.length);
  } else if (type.IsTemporal() && type.scale != 0) {
    text += fmt::format("({})", type.scale);
  }
  if (type.is_unsigned && type.IsNumeric() && type.id != TypeId::kYear && type.id != TypeId::kBit)
    text += " unsigned";
  return text;
}

uint32_t GetDisplayLength(const DataType& type) {
  const uint32_t fraction_length = type.scale == 0 ? 0 : type.scale + 1;
  switch (type.id) {
    case TypeId::kTinyInt:
    case TypeId::kSmallInt:
    case TypeId::kMediumInt:
    case TypeId::kInt:
    case TypeId::kBigInt:
      return type.length != 0 ? type.length
                              : GetNumericPrecision(type) + (type.is_unsigned ? 0 : 1);
    case TypeId::kYear:
      return 4;
    case TypeId::kDecimal:
      return type.length + (type.scale == 0 ? 0 : 1) + (type.is_unsigned ? 0 : 1);
    case TypeId::kFloat:
      return type.length != 0 ? type.length : 12;
    case TypeId::kDouble:
      return type.length != 0 ? type.length : 22;
    case TypeId::kDate:
      return 10;
    case TypeId::kDateTime:
    case TypeId::kTimestamp:
      return 19 + fraction_length;
    case TypeId::kTime:
      return 10 + fraction_length;
    case TypeId::kJson:
      return kLongTextLength;
    default:
      return type.length;
  }
}

uint32_t GetMaxTextLength(const DataType& type) {
  if (type.IsFloatingPoint()) return type.scale < kFloatingScale ? 311 + type.scale : 34;
  if (type.IsNumeric()) return GetNumericPrecision(type) + (type.scale == 0 ? 1 : 3);
  return GetDisplayLength(type);
}

int GetNumericPrecision(const DataType& type) {
  switch (type.id) {
    case TypeId::kNull:
      return 0;
    case TypeId::kTinyInt:
      return 3;
    case TypeId::kSmallInt:
      return 5;
    case TypeId::kMediumInt:
      return type.is_unsigned ? 8 : 7;
    case TypeId::kInt:
      return 10;
    case TypeId::kBigInt:
    case TypeId::kBit:
      return type.is_unsigned ? 20 : 19;
    case TypeId::kYear:
      return 4;
    case TypeId::kDate:
      return 8;
    case TypeId::kDateTime:
    case TypeId::kTimestamp:
      return 14 + type.scale;
    case TypeId::kTime:
      return 7 + type.scale;
    case TypeId::kDecimal:
      return static_cast<int>(type.length);
    default:
      return static_cast<int>(std::min<uint32_t>(GetDisplayLength(type), kMaxDecimalPrecision));
  }
}

uint64_t GetMemberNumber(const DataType& type, std::string_view text) {
  const std::vector<std::string>& members = *type.members;
  const auto find_number = [&](std::string_view name) -> uint64_t {
    auto member = std::ranges::find(members, name);
    if (member == members.end()) {
      member = std::ranges::find_if(members, [&](const std::string& candidate) {
        return CompareStrings(candidate, name, type.collation) == 0;
      });
    }
    return member == members.end() ? 0 : member - members.begin() + 1;
  };
  if (type.id == TypeId::kEnum) return find_number(text);
  uint64_t bits = 0;
  for (const auto name : std::views::split(text, ',')) {
    if (const uint64_t number = find_number({name.begin(), name.end()}))
      bits |= uint64_t{1} << (number - 1);
  }
  return bits;
}

std::string GetMemberText(const DataType& type, uint64_t number) {
  const std::vector<std::string>& members = *type.members;
  if (type.id == TypeId::kEnum) return number - 1 < members.size() ? members[number - 1] : "";
  std::string text;
  for (size_t i = 0; i < members.size(); ++i) {
    if ((number >> i & 1) != 0) text.append(text.empty() ? "" : ",").append(members[i]);
  }
  return text;
}

DataType MergeTypes(const DataType& left, const DataType& right) {
  DataType merged = MergeNonNullTypes(left, right).WithNullable(left.nullable || right.nullable);
  if (merged.HasMembers() || merged.IsHexLiteral()) {
    return DataType::Varchar(merged.length, merged.collation).WithNullable(merged.nullable);
  }
  // JDBC converts a TINYINT(1) to a Boolean.
  if (merged.id == TypeId::kTinyInt && merged.length == 1) merged.length = 0;
  return merged;
}

bool HaveSameKeyEncoding(const DataType& left, const DataType& right) {
  if (left.IsInteger()) return right.IsInteger();
  if (left.IsFloatingPoint()) return right.IsFloatingPoint();
  if (left.HasMembers() || right.HasMembers()) return left.WithNullable(right.nullable) == right;
  if (left.IsString()) return right.IsString() && left.collation == right.collation;
  const auto is_local_date = [](TypeId id) {
    return id == TypeId::kDate || id == TypeId::kDateTime;
  };
  return left.id == right.id || (is_local_date(left.id) && is_local_date(right.id));
}

void ConvertToProto(const DataType& type, DataTypeProto* proto) {
  proto->Clear();
  proto->set_id(static_cast<uint32_t>(type.id));
  proto->set_is_unsigned(type.is_unsigned);
  proto->set_nullable(type.nullable);
  proto->set_length(type.length);
  proto->set_scale(type.scale);
  proto->set_collation(static_cast<uint32_t>(type.collation));
  proto->set_has_swedish_weights(type.collation == Collation::kLatin1SwedishCi);
  if (type.members) proto->mutable_members()->Add(type.members->begin(), type.members->end());
}

StatusOr<DataType> ConvertFromProto(const DataTypeProto& proto) {
  const std::optional<Collation> collation = FindCollationByStoredId(proto.collation());
  if (collation == Collation::kLatin1SwedishCi && !proto.has_swedish_weights()) {
    return MakeError(errors::kCorruption,
                     "A latin1 column has the sort order of version 0.1.0. Run ALTER TABLE ... "
                     "CONVERT TO CHARACTER SET latin1 with release 0.2.0 before upgrading");
  }
  DataType type{static_cast<TypeId>(proto.id()),
                proto.is_unsigned(),
                proto.nullable(),
                static_cast<uint8_t>(proto.scale()),
                collation.value_or(Collation::kBinary),
                proto.length()};
  if (type.HasMembers()) {
    type.members = std::make_shared<const std::vector<std::string>>(proto.members().begin(),
                                                                    proto.members().end());
  }
  if (!collation || !IsWellFormed(type)) {
    return MakeError(errors::kCorruption, "Invalid data type: {}", proto.ShortDebugString());
  }
  return type;
}

void WriteDataType(const DataType& type, ByteWriter& writer) {
  DataTypeProto proto;
  ConvertToProto(type, &proto);
  writer.WriteString(proto.SerializeAsString());
}

DataType ReadDataType(ByteReader& reader) {
  const std::string_view bytes = reader.ReadString();
  DataTypeProto proto;
  if (reader.ok() && proto.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    if (StatusOr<DataType> type = ConvertFromProto(proto); type.ok()) return *std::move(type);
  }
  reader.MarkFailed();
  return {};
}

}  // namespace twinleaf
