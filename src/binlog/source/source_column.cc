#include "binlog/source/source_column.h"

#include <algorithm>
#include <initializer_list>

#include "binlog/column_encoding.h"
#include "binlog/event.h"
#include "mysql/constants.h"
#include "mysql/packet.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

using mysql::FieldType;
using ColumnList = std::vector<SourceColumn*>;

// Returns kBigInt for all integer types, and kNull for a type that Twinleaf lacks.
TypeId GetTypeId(const SourceColumn& column) {
  if (column.type_code == kTimestampTypeCode) return TypeId::kTimestamp;
  if (column.type_code == kDateTimeTypeCode) return TypeId::kDateTime;
  if (column.type_code == kTimeTypeCode) return TypeId::kTime;
  switch (static_cast<FieldType>(column.type_code)) {
    case FieldType::kTiny:
    case FieldType::kShort:
    case FieldType::kInt24:
    case FieldType::kLong:
    case FieldType::kLongLong:
      return TypeId::kBigInt;
    case FieldType::kYear:
      return TypeId::kYear;
    case FieldType::kBit:
      return TypeId::kBit;
    case FieldType::kNewDecimal:
      return TypeId::kDecimal;
    case FieldType::kFloat:
      return TypeId::kFloat;
    case FieldType::kDouble:
      return TypeId::kDouble;
    case FieldType::kDate:
      return TypeId::kDate;
    case FieldType::kVarchar:
      return TypeId::kVarchar;
    case FieldType::kBlob:
      return TypeId::kText;
    case FieldType::kJson:
      return TypeId::kJson;
    case FieldType::kString: {
      const auto real_type = static_cast<FieldType>(column.parameters[0]);
      if (real_type == FieldType::kEnum) return TypeId::kEnum;
      return real_type == FieldType::kSet ? TypeId::kSet : TypeId::kChar;
    }
    default:
      return TypeId::kNull;
  }
}

ColumnList SelectColumns(std::span<SourceColumn> columns, std::initializer_list<TypeId> type_ids) {
  ColumnList selected;
  for (SourceColumn& column : columns) {
    if (std::ranges::count(type_ids, GetTypeId(column)) != 0) selected.push_back(&column);
  }
  return selected;
}

void ReadSignedness(const ColumnList& columns, mysql::MessageReader& reader) {
  uint8_t bits = 0;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i % 8 == 0) bits = reader.ReadFixed<uint8_t>();
    columns[i]->is_unsigned = (bits & 0x80 >> i % 8) != 0;
  }
}

// The default is followed by the index and the collation of each exception.
void ReadDefaultCollation(const ColumnList& columns, mysql::MessageReader& reader) {
  const uint64_t default_id = reader.ReadLengthEncodedInteger();
  for (SourceColumn* column : columns) column->collation_id = default_id;
  while (!reader.empty()) {
    const uint64_t index = reader.ReadLengthEncodedInteger();
    if (index >= columns.size()) return reader.MarkFailed();
    columns[index]->collation_id = reader.ReadLengthEncodedInteger();
  }
}

void ReadMembers(const ColumnList& columns, mysql::MessageReader& reader) {
  for (SourceColumn* column : columns) {
    for (uint64_t count = reader.ReadLengthEncodedInteger(); count > 0 && reader.ok(); --count) {
      column->members.emplace_back(reader.ReadLengthEncodedString());
    }
  }
}

void ReadField(MetadataField field, std::span<SourceColumn> columns, mysql::MessageReader& reader) {
  using enum TypeId;
  switch (field) {
    case MetadataField::kSignedness:
      return ReadSignedness(SelectColumns(columns, {kBigInt, kYear, kDecimal, kFloat, kDouble}),
                            reader);
    case MetadataField::kDefaultCollation:
      return ReadDefaultCollation(SelectColumns(columns, {kChar, kVarchar, kText}), reader);
    case MetadataField::kColumnCollations:
      for (SourceColumn* column : SelectColumns(columns, {kChar, kVarchar, kText})) {
        column->collation_id = reader.ReadLengthEncodedInteger();
      }
      return;
    case MetadataField::kColumnNames:
      for (SourceColumn& column : columns) column.name = reader.ReadLengthEncodedString();
      return;
    case MetadataField::kSetMembers:
      return ReadMembers(SelectColumns(columns, {kSet}), reader);
    case MetadataField::kEnumMembers:
      return ReadMembers(SelectColumns(columns, {kEnum}), reader);
    default:
      return;
  }
}

// Events have the numbers of members, so one list must start with the other.
bool HaveEqualMemberNumbers(const SourceColumn& column, const DataType& target_type) {
  for (size_t i = 0; i < std::min(column.members.size(), target_type.members->size()); ++i) {
    const std::string& member = (*target_type.members)[i];
    if (column.members[i] != member && DecodeLatin1(column.members[i]) != member) return false;
  }
  return true;
}

bool IsStringStoredExactly(const SourceColumn& column, const DataType& target_type) {
  const std::optional<CharacterSet> character_set = column.FindCharacterSet(target_type);
  if (!character_set || !target_type.IsString() || target_type.HasMembers()) return false;
  // Bytes need not be valid text, and latin1 is converted.
  if (character_set ==
      (target_type.IsBinaryString() ? CharacterSet::kLatin1 : CharacterSet::kBinary)) {
    return false;
  }
  // CHAR removes trailing spaces, and BINARY is padded to its length.
  const bool is_fixed = GetTypeId(column) == TypeId::kChar;
  if (!target_type.IsBinaryString()) return is_fixed || target_type.id != TypeId::kChar;
  return target_type.id == TypeId::kChar ? is_fixed && column.parameters[1] == target_type.length
                                         : !is_fixed;
}

bool IsText(const DataType& type) {
  return type.IsString() && !type.HasMembers() && !type.IsBinaryString();
}

// `column` has an integer type, YEAR, BIT or DECIMAL.
bool IsNumberStoredExactly(const SourceColumn& column, const DataType& target_type) {
  const TypeId id = GetTypeId(column);
  const int scale = id == TypeId::kDecimal ? column.parameters[1] : 0;
  switch (target_type.id) {
    case TypeId::kDecimal:
      return target_type.scale >= scale;
    case TypeId::kYear:
      return id == TypeId::kYear;
    case TypeId::kBit:  // BIT(64) stores a negative number as a positive one.
      return id == TypeId::kBit || (id == TypeId::kBigInt && target_type.length < 64);
    case TypeId::kDouble:
      return id == TypeId::kBigInt &&
             static_cast<FieldType>(column.type_code) != FieldType::kLongLong;
    default:
      return target_type.IsInteger() ? scale == 0 : IsText(target_type) && id != TypeId::kBit;
  }
}

}  // namespace

bool SourceColumn::IsNumberStoredAsText(const DataType& target_type) const {
  return GetTypeId(*this) <= TypeId::kDecimal && IsText(target_type);
}

bool SourceColumn::IsUnsigned(const DataType& target_type) const {
  return is_unsigned.value_or(target_type.is_unsigned);
}

std::optional<CharacterSet> SourceColumn::FindCharacterSet(const DataType& target_type) const {
  if (!collation_id) return GetCollationInfo(target_type.collation).character_set;
  return FindCharacterSetOfCollation(*collation_id);
}

std::optional<CharacterSet> FindCharacterSetOfCollation(uint64_t collation_id) {
  using enum CharacterSet;
  struct IdRange {
    uint64_t first;
    uint64_t last;
    CharacterSet character_set;
  };
  // MySQL's collation ids, including those of collations that Twinleaf lacks.
  constexpr IdRange kRanges[] = {
      {5, 5, kLatin1},   {8, 8, kLatin1},      {11, 11, kAscii},     {15, 15, kLatin1},
      {31, 31, kLatin1}, {33, 33, kUtf8mb3},   {45, 46, kUtf8mb4},   {47, 49, kLatin1},
      {63, 63, kBinary}, {65, 65, kAscii},     {76, 76, kUtf8mb3},   {83, 83, kUtf8mb3},
      {94, 94, kLatin1}, {192, 223, kUtf8mb3}, {224, 247, kUtf8mb4}, {255, 323, kUtf8mb4}};
  for (const IdRange& range : kRanges) {
    if (collation_id >= range.first && collation_id <= range.last) return range.character_set;
  }
  return std::nullopt;
}

bool SourceColumn::IsStoredExactlyAs(const DataType& target_type) const {
  const TypeId id = GetTypeId(*this);
  switch (id) {
    case TypeId::kBigInt:
    case TypeId::kYear:
    case TypeId::kBit:
    case TypeId::kDecimal:
      return IsNumberStoredExactly(*this, target_type);
    case TypeId::kFloat:
      return target_type.IsFloatingPoint();
    case TypeId::kDate:
      return target_type.id == id || target_type.id == TypeId::kDateTime;
    case TypeId::kJson:
      return target_type.id == id || IsText(target_type);
    case TypeId::kDateTime:
    case TypeId::kTimestamp:
    case TypeId::kTime:
      return target_type.id == id && target_type.scale >= parameters[0];
    case TypeId::kChar:
    case TypeId::kVarchar:
    case TypeId::kText:
      return IsStringStoredExactly(*this, target_type);
    case TypeId::kEnum:
    case TypeId::kSet:
      return target_type.id == id && HaveEqualMemberNumbers(*this, target_type);
    default:
      return target_type.id == id;
  }
}

SourceColumn ReadSourceColumn(uint8_t type_code, ByteReader& parameters) {
  using enum FieldType;
  const auto type = static_cast<FieldType>(type_code);
  const bool has_two = type == kVarchar || type == kBit || type == kNewDecimal || type == kString;
  SourceColumn column{type_code};
  if (has_two || type == kFloat || type == kDouble || type == kBlob || type == kJson ||
      (type_code >= kTimestampTypeCode && type_code <= kTimeTypeCode)) {
    column.parameters[0] = parameters.ReadFixed<uint8_t>();
  }
  if (has_two) column.parameters[1] = parameters.ReadFixed<uint8_t>();
  return column;
}

bool ReadOptionalMetadata(std::string_view metadata, std::span<SourceColumn> columns) {
  // The fields can count a column of an unknown type, and no row of its table is accepted.
  if (!SelectColumns(columns, {TypeId::kNull}).empty()) return true;
  mysql::MessageReader reader(metadata);
  while (!reader.empty()) {
    const auto field = reader.ReadFixed<MetadataField>();
    mysql::MessageReader field_reader(reader.ReadLengthEncodedString());
    ReadField(field, columns, field_reader);
    if (!field_reader.ok()) return false;
  }
  return reader.ok();
}

}  // namespace twinleaf::binlog
