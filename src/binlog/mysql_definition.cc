#include "binlog/mysql_definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "binlog/column_encoding.h"
#include "types/conversion.h"
#include "types/utf8.h"

namespace twinleaf::binlog {
namespace {

using catalog::Column;
using catalog::Table;

uint64_t GetMaxByteCount(const DataType& type) {
  return uint64_t{type.length} * GetCollationInfo(type.collation).max_bytes_per_character;
}

// Returns the bytes that a column counts towards MySQL's limit.
uint64_t GetColumnSize(const DataType& type) {
  constexpr size_t kPointerSize = 8;
  if (type.id == TypeId::kChar) return GetMaxByteCount(type);
  if (type.id == TypeId::kVarchar)
    return GetMaxByteCount(type) + (GetMaxByteCount(type) > 255 ? 2 : 1);
  if (type.id == TypeId::kJson) return sizeof(uint32_t) + kPointerSize;
  // That of a TEXT is its length field.
  std::string image;
  ByteWriter writer(&image);
  WriteColumnValue(GetZeroValue(type), type, writer);
  return image.size() + (type.id == TypeId::kText ? kPointerSize : 0);
}

uint64_t GetRowSize(const Table& table) {
  uint64_t size = 0;
  uint64_t nullable_count = 0;
  for (const Column& column : table.columns) {
    if (column.is_hidden) continue;
    size += GetColumnSize(column.type);
    nullable_count += column.type.nullable ? 1 : 0;
  }
  return size + (nullable_count + 7) / 8;
}

// InnoDB keeps at least this much of a longer value of variable size in the record.
constexpr uint64_t kMaxLocalSize = 40;

bool IsFixedString(const DataType& type) {
  return type.id == TypeId::kChar && GetMaxByteCount(type) == type.length;
}

// Returns the size that InnoDB derives for a record of the DYNAMIC row format, or slightly less.
uint64_t GetRecordSize(const Table& table) {
  constexpr uint64_t kHeaderSize = 18;
  constexpr uint64_t kRowIdSize = 6;
  uint64_t size = kHeaderSize + (table.HasHiddenKey() ? kRowIdSize : 0);
  uint64_t nullable_count = 0;
  for (const Column& column : table.columns) {
    if (column.is_hidden || column.IsVirtual()) continue;
    const DataType& type = column.type;
    nullable_count += type.nullable ? 1 : 0;
    if (type.id == TypeId::kText || type.id == TypeId::kJson) {
      size += kMaxLocalSize + 1;
    } else if (type.IsString() && !type.HasMembers() && !IsFixedString(type)) {
      size += std::min(GetMaxByteCount(type), kMaxLocalSize) + 1;
    } else {
      size += GetColumnSize(type);
    }
  }
  return size + (nullable_count + 7) / 8;
}

// The first columns change first, so that an added column usually keeps its type.
void ShortenRecord(Table& table) {
  constexpr uint64_t kMaxRecordSize = 8125;
  // InnoDB never moves a shorter VARCHAR out of the record.
  constexpr uint32_t kMinExternalLength = 256;
  uint64_t size = GetRecordSize(table);
  for (Column& column : table.columns) {
    DataType& type = column.type;
    if (size <= kMaxRecordSize) return;
    if (column.is_hidden || column.IsGenerated() || !IsFixedString(type) ||
        type.length <= kMaxLocalSize + 1) {
      continue;
    }
    size -= type.length - (kMaxLocalSize + 1);
    type.id = TypeId::kVarchar;
    type.length = kMinExternalLength;
  }
}

bool IsIndexedWithoutPrefix(const Table& table, uint32_t position) {
  return std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
    return !index.is_hidden && !index.is_fulltext &&
           std::ranges::any_of(index.columns, [&](const catalog::IndexColumn& part) {
             return part.position == position && part.prefix_length == 0;
           });
  });
}

// Calls `visit` with each visible constraint of `table`, and whether it is a check.
void VisitConstraints(auto& table, auto visit) {
  for (auto& key : table.foreign_keys) {
    if (key.state == catalog::SchemaState::kPublic) visit(key, false);
  }
  for (auto& check : table.checks) {
    if (check.state == catalog::SchemaState::kPublic) visit(check, true);
  }
}

}  // namespace

void ShortenRow(Table& table) {
  constexpr uint64_t kMaxRowSize = 65535;
  ShortenRecord(table);
  while (GetRowSize(table) > kMaxRowSize) {
    DataType* longest = nullptr;
    for (uint32_t i = 0; i < table.columns.size(); ++i) {
      DataType& type = table.columns[i].type;
      if (type.id == TypeId::kVarchar && !table.columns[i].is_hidden &&
          (longest == nullptr || GetMaxByteCount(type) > GetMaxByteCount(*longest)) &&
          !IsIndexedWithoutPrefix(table, i)) {
        longest = &type;
      }
    }
    if (longest == nullptr) return;
    longest->length = GetMaxByteCount(*longest) > kTextLength ? kMediumTextLength : kTextLength;
    longest->id = TypeId::kText;
  }
}

std::optional<uint32_t> FindUnindexedAutoIncrementColumn(const Table& table) {
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  if (!position || std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
        return !index.is_hidden && index.columns[0].position == *position;
      })) {
    return std::nullopt;
  }
  return position;
}

void AddAutoIncrementIndex(Table& table) {
  if (const std::optional<uint32_t> position = FindUnindexedAutoIncrementColumn(table)) {
    table.indexes.push_back(
        {.name = fmt::format("#auto_increment_{}", table.version), .columns = {{*position}}});
  }
}

void ConstraintNames::AddTable(const Table& table) {
  bool repeats_name = false;
  VisitConstraints(table, [&](const auto& constraint, bool is_check) {
    const Key key(table.database, is_check, ToLowerAscii(constraint.name));
    repeats_name |= owner_ids_.try_emplace(key, table.id).first->second != table.id;
  });
  if (repeats_name) repeating_table_ids_.push_back(table.id);
}

void ConstraintNames::RenameRepeatedConstraints(Table& table) const {
  VisitConstraints(table, [&](auto& constraint, bool is_check) {
    if (owner_ids_.at({table.database, is_check, ToLowerAscii(constraint.name)}) == table.id)
      return;
    // A name has at most 64 characters, and those of one table often differ only at their ends.
    constexpr size_t kMaxKeptSize = 52;
    size_t start = constraint.name.size() - std::min(constraint.name.size(), kMaxKeptSize);
    while ((constraint.name[start] & 0xc0) == 0x80) ++start;
    constraint.name = fmt::format("#{}_{}", table.id, constraint.name.substr(start));
  });
}

}  // namespace twinleaf::binlog
