#include "binlog/table_checksum.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "binlog/column_encoding.h"
#include "binlog/event.h"
#include "types/conversion.h"
#include "types/json.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

bool HasVariableSize(const DataType& type) {
  return type.id == TypeId::kVarchar || type.id == TypeId::kText || type.id == TypeId::kJson;
}

void AppendField(const Value& value, const DataType& type, std::string* record) {
  if (type.id == TypeId::kJson) return AppendJsonText(value, record);
  ByteWriter writer(record);
  if (!type.IsString() || type.HasMembers()) return WriteColumnValue(value, type, writer);
  const size_t start = record->size();
  writer.WriteRaw(IsLatin1(type.collation) ? EncodeLatin1(value.GetString()) : value.GetString());
  if (type.id != TypeId::kChar) return;
  record->resize(start + GetMaxStringSize(type), type.IsBinaryString() ? '\0' : ' ');
}

std::string EncodeNullField(const Value& default_value, const DataType& type) {
  std::string bytes;
  if (type.id == TypeId::kJson) return "null";
  AppendField(default_value.is_null() ? GetZeroValue(type) : default_value, type, &bytes);
  if (default_value.is_null() && type.HasMembers()) std::ranges::fill(bytes, '\0');
  return bytes;
}

constexpr int kBigIntPrecision = 19;

// Returns the number of digits that MySQL gives a `call` whose arguments do not determine it.
int GetFunctionPrecision(const sql::Expression& call) {
  constexpr std::pair<int, std::string_view> kNamesByPrecision[] = {
      {1,
       "dayofweek is_ipv4 is_ipv6 is_uuid isnull json_overlaps member_of quarter regexp_like "
       "strcmp weekday"},
      {2, "ascii day dayofmonth field find_in_set interval minute month second week weekofyear"},
      {3, "dayofyear hour"},
      {4, "minute_second year"},
      {5, "hour_minute"},
      {6, "year_month yearweek"},
      {7, "hour_second to_days"},
      {8, "datediff day_hour second_microsecond"},
      {9, "bit_length char_length character_length length octet_length time_to_sec"},
      {10, "crc32 day_minute instr locate minute_microsecond"}};
  const bool is_extraction = call.name == "extract";
  // Unlike this unit, the function of the same name returns a BIGINT.
  if (is_extraction && call.text == "microsecond") return 6;
  for (const auto& [precision, names] : kNamesByPrecision) {
    for (const absl::string_view name : absl::StrSplit(std::string(names), ' ')) {
      if (name == (is_extraction ? call.text : call.name)) return precision;
    }
  }
  return kBigIntPrecision;
}

// Returns the number of digits that MySQL derives for an integer expression.
int GetIntegerPrecision(const catalog::Table& table, const sql::Expression& node) {
  using enum sql::Operator;
  using Kind = sql::Expression::Kind;
  constexpr std::string_view kSelectingFunctions[] = {"abs",    "coalesce", "greatest", "if",
                                                      "ifnull", "least",    "mod",      "nullif"};
  std::vector<int> precisions;
  for (size_t i = 0; i < node.arguments.size(); ++i) {
    const bool is_case_condition = node.kind == Kind::kCase && i + 1 < node.arguments.size() &&
                                   (node.has_operand ? i == 0 || i % 2 == 1 : i % 2 == 0);
    if (is_case_condition || (node.name == "if" && i == 0)) continue;
    precisions.push_back(GetIntegerPrecision(table, *node.arguments[i]));
  }
  const int highest = precisions.empty() ? kBigIntPrecision : std::ranges::max(precisions);
  switch (node.kind) {
    case Kind::kLiteral:
      return static_cast<int>(node.text.size());
    case Kind::kColumn:
      return GetNumericPrecision(table.columns[table.FindColumn(node.name).value_or(0)].type);
    case Kind::kCase:
      return highest;
    case Kind::kFunction:
      if (std::ranges::count(kSelectingFunctions, node.name) != 0) return highest;
      return GetFunctionPrecision(node);
    case Kind::kOperator:
      if (node.op == kAdd || node.op == kSubtract) return highest + 1;
      if (node.op == kMultiply) return precisions[0] + precisions[1];
      if (node.op == kNegate || node.op == kModulo) return highest;
      if (node.op == kIntegerDivide) return precisions[0];
      return node.op == kBitNot || (node.op >= kBitAnd && node.op <= kShiftRight) ? kBigIntPrecision
                                                                                  : 1;
    default:
      return kBigIntPrecision;
  }
}

}  // namespace

DataType GetHiddenColumnType(const catalog::Table& table, const sql::Expression& expression,
                             const DataType& result_type) {
  const DataType int_type = DataType::Integer(TypeId::kInt, result_type.is_unsigned);
  DataType type = result_type;
  if (type.id == TypeId::kNull || type.IsString()) {
    type = DataType::Varchar(type.length, type.collation);
  } else if (expression.kind == sql::Expression::Kind::kFunction && expression.name == "year") {
    type = DataType::Year();
  } else if (type.id <= TypeId::kBigInt &&
             GetIntegerPrecision(table, expression) <= GetNumericPrecision(int_type)) {
    type = int_type;
  }
  return type.WithNullable(result_type.nullable);
}

TableChecksum::TableChecksum(const catalog::Table& table, RowView default_row,
                             std::span<const DataType> expression_types) {
  for (const catalog::Column& column : table.columns) {
    if (column.is_hidden) continue;
    fields_.push_back({column.type, EncodeNullField(default_row[fields_.size()], column.type)});
  }
  for (const DataType& type : expression_types) {
    fields_.push_back({type, EncodeNullField(Value::Null(), type)});
  }
  // A record of a fixed size starts with one more bit. All unused bits are set.
  first_null_bit_ =
      table.has_dynamic_row_format || std::ranges::any_of(fields_, HasVariableSize, &Field::type)
          ? 0
          : 1;
  const size_t bit_count = first_null_bit_ + std::ranges::count_if(fields_, [](const Field& field) {
                             return field.type.nullable;
                           });
  empty_null_bitmap_.resize((bit_count + 7) / 8);
  if (first_null_bit_ != 0) SetBit(0, empty_null_bitmap_);
  // If the last byte has no unused bit, MySQL sets all of them.
  const size_t end_bit = 8 * empty_null_bitmap_.size();
  for (size_t bit = bit_count == end_bit ? end_bit - 8 : bit_count; bit < end_bit; ++bit) {
    SetBit(bit, empty_null_bitmap_);
  }
}

Status TableChecksum::AddRow(const execution::ResultRow& row) {
  record_ = empty_null_bitmap_;
  size_t null_bit = first_null_bit_;
  for (size_t i = 0; i < fields_.size(); ++i) {
    const Field& field = fields_[i];
    if (row[i].is_null()) {
      SetBit(null_bit, record_);
      record_ += field.null_bytes;
    } else {
      AppendField(row[i], field.type, &record_);
    }
    if (field.type.nullable) ++null_bit;
  }
  sum_ += ComputeCrc32(record_);
  return OkStatus();
}

}  // namespace twinleaf::binlog
