#include "binder/type_name.h"

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::binder {
namespace {

StatusOr<Collation> ResolveCollation(const sql::TypeName& name, Collation default_collation) {
  Collation collation = default_collation;
  if (!name.character_set.empty()) {
    TL_ASSIGN_OR_RETURN(collation, FindDefaultCollation(name.character_set));
  }
  if (name.collation.empty()) return collation;
  if (name.collation == "_bin") return GetBinaryCollation(collation);  // The attribute BINARY.
  TL_ASSIGN_OR_RETURN(const Collation named, FindCollation(name.collation));
  if (!name.character_set.empty() &&
      GetCollationInfo(named).character_set != GetCollationInfo(collation).character_set) {
    return MakeError(errors::kCollationMismatch,
                     "COLLATION '{}' is not valid for CHARACTER SET '{}'", name.collation,
                     name.character_set);
  }
  return named;
}

// Narrows a declared number without making an excessive one valid.
uint8_t SaturateToByte(uint32_t number) { return std::min<uint32_t>(number, 0xff); }

DataType ResolveInteger(TypeId id, const sql::TypeName& name) {
  DataType type = DataType::Integer(id, name.is_unsigned);
  type.length = name.length.value_or(0);
  return type;
}

DataType ResolveFraction(DataType type, const sql::TypeName& name) {
  type.is_unsigned = name.is_unsigned;
  if (name.scale || (name.length && type.id == TypeId::kDecimal)) {
    type.length = name.length.value_or(0);
    type.scale = SaturateToByte(name.scale.value_or(0));
  }
  return type;
}

// TEXT(n) and BLOB(n) are the smallest types that hold n characters.
DataType ResolveText(const sql::TypeName& name, Collation collation) {
  if (!name.length) return DataType::Text(kTextLength, collation);
  const uint64_t bytes =
      uint64_t{*name.length} * GetCollationInfo(collation).max_bytes_per_character;
  for (const uint32_t limit : {kTinyTextLength, kTextLength, kMediumTextLength}) {
    if (bytes <= limit) return DataType::Text(limit, collation);
  }
  return DataType::Text(kLongTextLength, collation);
}

}  // namespace

StatusOr<DataType> ResolveTypeName(const sql::TypeName& name, Collation default_collation) {
  using enum sql::TypeName::Kind;
  TL_ASSIGN_OR_RETURN(const Collation collation, ResolveCollation(name, default_collation));
  const int fractional_digits = SaturateToByte(name.length.value_or(0));
  constexpr uint32_t kMaxFloatPrecision = 24;
  switch (name.kind) {
    case kTinyInt:
      return ResolveInteger(TypeId::kTinyInt, name);
    case kSmallInt:
      return ResolveInteger(TypeId::kSmallInt, name);
    case kMediumInt:
      return ResolveInteger(TypeId::kMediumInt, name);
    case kInt:
      return ResolveInteger(TypeId::kInt, name);
    case kBigInt:
      return ResolveInteger(TypeId::kBigInt, name);
    case kDecimal:
      return ResolveFraction(DataType::Numeric(10, 0), name);
    case kFloat:
      if (name.scale || name.length.value_or(0) <= kMaxFloatPrecision) {
        return ResolveFraction(DataType::Float(), name);
      }
      [[fallthrough]];
    case kDouble:
      return ResolveFraction(DataType::Double(), name);
    case kBit:
      return DataType::Bit(name.length.value_or(1));
    case kChar:
      return DataType::Char(name.length.value_or(1), collation);
    case kVarChar:
      return DataType::Varchar(name.length.value_or(0), collation);
    case kTinyText:
      return DataType::Text(kTinyTextLength, collation);
    case kText:
      return ResolveText(name, collation);
    case kMediumText:
      return DataType::Text(kMediumTextLength, collation);
    case kLongText:
      return DataType::Text(kLongTextLength, collation);
    case kBinary:
      return DataType::Char(name.length.value_or(1), Collation::kBinary);
    case kVarBinary:
      return DataType::Varchar(name.length.value_or(0), Collation::kBinary);
    case kTinyBlob:
      return DataType::Text(kTinyTextLength, Collation::kBinary);
    case kBlob:
      return ResolveText(name, Collation::kBinary);
    case kMediumBlob:
      return DataType::Text(kMediumTextLength, Collation::kBinary);
    case kLongBlob:
      return DataType::Text(kLongTextLength, Collation::kBinary);
    case kDate:
      return DataType::Temporal(TypeId::kDate);
    case kTime:
      return DataType::Temporal(TypeId::kTime, fractional_digits);
    case kDateTime:
      return DataType::Temporal(TypeId::kDateTime, fractional_digits);
    case kTimestamp:
      return DataType::Temporal(TypeId::kTimestamp, fractional_digits);
    case kYear:
      return DataType::Year();
    case kEnum:
      return DataType::Enum(name.members, collation);
    case kSet:
      return DataType::Set(name.members, collation);
    case kJson:
      break;
  }
  return DataType::Json();
}

}  // namespace twinleaf::binder
