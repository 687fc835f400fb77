#include "ddl/recovery/reported_rows.h"

#include <fmt/format.h>

#include <chrono>
#include <string>
#include <utility>

#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "ddl/recovery/json_expression.h"
#include "sql/formatter.h"
#include "types/format.h"
#include "types/key_encoding.h"

namespace twinleaf::ddl {
namespace {

using access::ReportedBranch;
using catalog::Table;

constexpr uint32_t kTransactionIdPosition = 0;
constexpr uint32_t kChangeIndexPosition = 11;
constexpr uint32_t kShardKeyPosition = 12;

// The table's primary index has the id after `id`.
Table MakeRowTable(TableId id, std::string name) {
  Table table{.id = id,
              .database = std::string(kRecoveryDatabase),
              .name = std::move(name),
              .collation = std::string(GetCollationInfo(kDefaultCollation).name)};
  const auto add_column = [&table](std::string column_name, const DataType& type) {
    table.columns.push_back({table.next_column_id++, std::move(column_name), type});
  };
  const DataType word = DataType::Varchar(64).WithNullable(true);
  const DataType text = DataType::Text(kLongTextLength).WithNullable(true);
  const DataType number = DataType::BigInt(/*is_unsigned=*/true).WithNullable(false);
  add_column("transaction_id", word.WithNullable(false));
  add_column("outcome", word);
  add_column("commit_time", DataType::Temporal(TypeId::kDateTime, 6).WithNullable(true));
  add_column("partition_id", number);
  add_column("other_partitions", text);
  add_column("table_schema", word);
  add_column("table_name", word);
  add_column("operation", word);
  add_column("row_key", text);
  add_column("row_image", text);
  add_column("undo_statement", text);
  add_column("change_index", number);
  add_column("shard_key", number);
  table.indexes.push_back(
      {.id = id + 1,
       .name = std::string(kPrimaryIndexName),
       .columns = {{kTransactionIdPosition}, {kShardKeyPosition}, {kChangeIndexPosition}},
       .is_unique = true});
  table.shard_key = {kShardKeyPosition};
  return table;
}

std::string_view GetOutcomeName(ReportedBranch::Outcome outcome, const ReportedChange* change) {
  if (outcome == ReportedBranch::Outcome::kPossiblyCut) return "possibly_cut";
  if (outcome == ReportedBranch::Outcome::kCut) {
    // Every write of a reference table involves all partitions, and the repair restores it.
    return change != nullptr && change->table->is_reference ? "possibly_cut" : "cut";
  }
  return outcome == ReportedBranch::Outcome::kCommittedInDoubt ? "in_doubt_committed"
                                                               : "in_doubt_rolled_back";
}

std::string FormatEquality(const catalog::Column& column, const Value& value) {
  return sql::QuoteIdentifier(column.name) + " = " +
         (value.kind() == ValueKind::kJson ? FormatJsonExpression(value) : FormatLiteral(value));
}

bool IsAssignable(const catalog::Column& column) {
  return !column.is_hidden && !column.generation_expression && !column.IsGenerated();
}

// Returns the columns of `row` as the assignments of a SET clause.
Value FormatRowImage(const Table& table, const std::optional<Row>& row) {
  if (!row) return Value::Null();
  std::vector<std::string> assignments;
  for (size_t position = 0; position < row->size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (IsAssignable(column)) assignments.push_back(FormatEquality(column, (*row)[position]));
  }
  return Value::String(fmt::to_string(fmt::join(assignments, ", ")));
}

// Returns assignments that restore the columns in which `row` differs from `previous_row`, and keep
// ON UPDATE from changing another.
Value FormatRestoration(const Table& table, const Row& row, const Row& previous_row) {
  std::vector<std::string> assignments;
  for (size_t position = 0; position < row.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    std::string assignment = FormatEquality(column, previous_row[position]);
    if (IsAssignable(column) &&
        (column.on_update_expression || assignment != FormatEquality(column, row[position]))) {
      assignments.push_back(std::move(assignment));
    }
  }
  return Value::String(fmt::to_string(fmt::join(assignments, ", ")));
}

// Returns assignments that subtract the differences between `row` and `previous_row`.
Value FormatDecrement(const Table& table, const Row& row, const Row& previous_row) {
  std::vector<std::string> assignments;
  for (size_t position = 0; position < row.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    const std::string number = FormatLiteral(row[position]);
    const std::string previous_number = FormatLiteral(previous_row[position]);
    if (!IsAssignable(column) || number == previous_number) continue;
    // A later schema change can have converted the counter, or computed a column from it.
    if (!column.type.IsNumeric()) return Value::Null();
    assignments.push_back(fmt::format("{0} = {0} - ({1} - {2})", sql::QuoteIdentifier(column.name),
                                      number, previous_number));
  }
  return Value::String(fmt::to_string(fmt::join(assignments, ", ")));
}

// Returns a statement that reverses `change`, or NULL if no such statement is known.
Value FormatUndoStatement(const ReportedChange& change) {
  const Table& table = *change.table;
  const ReportedBranch::Write& write = *change.write;
  if (!change.is_reversible || !write.previous_value) return Value::Null();
  const std::string name =
      sql::QuoteIdentifier(table.database) + '.' + sql::QuoteIdentifier(table.name);
  // The changes of cascades have statements of their own, which can run in any order.
  const std::string hint = change.has_foreign_keys ? " /*+ SET_VAR(foreign_key_checks = 0) */" : "";
  const auto format_statement = [&](std::string_view verb, const Value& assignments,
                                    std::string_view where_clause) {
    if (assignments.is_null()) return Value::Null();
    return Value::String(
        fmt::format("{} {} SET {}{}", verb, name, assignments.GetString(), where_clause));
  };
  const Value previous_image = FormatRowImage(table, change.previous_row);
  if (write.is_deletion) return format_statement("INSERT" + hint + " INTO", previous_image, "");
  if (table.HasHiddenKey() || !change.row) return Value::Null();
  const Row& row = *change.row;
  const execution::IndexCodec codec(table, table.GetPrimaryIndex());
  std::vector<std::string> conditions;
  for (const catalog::IndexColumn& part : codec.key_columns()) {
    conditions.push_back(FormatEquality(table.columns[part.position], row[part.position]));
  }
  const std::string where_clause = fmt::format(" WHERE {}", fmt::join(conditions, " AND "));
  if (write.previous_value->empty()) {
    return Value::String("DELETE" + hint + " FROM " + name + where_clause);
  }
  // A schema job's rewrite changes no value, and its reversal would overwrite later changes.
  if (previous_image.is_null() || previous_image == FormatRowImage(table, change.row)) {
    return Value::Null();
  }
  return format_statement(
      "UPDATE" + hint,
      (write.is_increment ? FormatDecrement : FormatRestoration)(table, row, *change.previous_row),
      where_clause);
}

// Returns a condition on the key's columns, or its bytes if a part is not an integer.
Value FormatRowKey(const execution::IndexCodec& codec, std::string_view key) {
  key.remove_prefix(codec.key_prefix().size());
  std::string_view remaining = key;
  std::vector<std::string> conditions;
  for (const catalog::IndexColumn& part : codec.key_columns()) {
    const catalog::Column& column = codec.table().columns[part.position];
    const std::optional<Value> value =
        column.type.IsInteger() ? ReadIntegerKeyPart(&remaining) : std::nullopt;
    if (!value) return Value::String(fmt::format("x'{}'", FormatHex(key)));
    conditions.push_back(sql::QuoteIdentifier(column.name) + " = " + FormatLiteral(*value));
  }
  return Value::String(fmt::to_string(fmt::join(conditions, " AND ")));
}

}  // namespace

catalog::TablePointer FindReportedRowTable(const catalog::Catalog& catalog,
                                           const DataLossReport& report) {
  const catalog::TablePointer table = catalog.FindTable(report.row_table_id());
  const bool is_unchanged =
      table != nullptr && catalog::EncodeTable(*table) == catalog::EncodeTable(MakeRowTable(
                                                              table->id, report.row_table_name()));
  return is_unchanged ? table : nullptr;
}

void CreateReportedRowTable(const catalog::Catalog& catalog, catalog::CatalogEditor& editor,
                            DataLossReport& report) {
  if (catalog.FindDatabase(kRecoveryDatabase) == nullptr) {
    editor.PutDatabase(
        {std::string(kRecoveryDatabase), std::string(GetCollationInfo(kDefaultCollation).name)});
  }
  const TableId id = editor.AllocateId();
  editor.AllocateId();
  std::string name = fmt::format("force_{}", report.id());
  if (catalog.FindTable(kRecoveryDatabase, name) != nullptr) name += fmt::format("_{}", id);
  report.set_row_table_id(id);
  report.set_row_table_name(name);
  editor.PutTable(MakeRowTable(id, std::move(name)));
}

execution::StoredEntry ReportedRowEncoder::EncodeRow(const ReportedBranch& branch,
                                                     size_t change_index,
                                                     const ReportedChange* change) {
  const std::optional<DateTime> time = DateTime::FromEpochMicroseconds(
      branch.commit_time.time_since_epoch() / std::chrono::microseconds(1));
  Row row = {Value::String(branch.transaction_id),
             Value::String(GetOutcomeName(branch.outcome, change)),
             time ? Value::FromDateTime(*time) : Value::Null(), Value::Uint(branch.partition),
             Value::String(fmt::to_string(fmt::join(branch.other_partitions, ",")))};
  if (change != nullptr) {
    const Table& table = *change->table;
    const execution::IndexCodec key_codec(*change->key_definition,
                                          change->key_definition->GetPrimaryIndex());
    row.insert(row.end(), {Value::String(table.database), Value::String(table.name),
                           Value::String(change->write->is_deletion ? "delete" : "write"),
                           FormatRowKey(key_codec, change->write->key),
                           FormatRowImage(table, change->row), FormatUndoStatement(*change)});
  }
  row.resize(kShardKeyPosition + 1);
  row[kChangeIndexPosition] = Value::Uint(change_index);
  for (uint64_t& shard_key = shard_keys_[branch.partition];; ++shard_key) {
    row[kShardKeyPosition] = Value::Uint(shard_key);
    if (codec_.GetPartition(row, partition_count_) == branch.partition % partition_count_) break;
  }
  execution::StoredEntry entry{branch.partition};
  codec_.EncodeKey(row, &entry.key);
  codec_.EncodeValue(row, &entry.value);
  return entry;
}

}  // namespace twinleaf::ddl
