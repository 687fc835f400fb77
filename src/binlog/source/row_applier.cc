#include "binlog/source/row_applier.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "sql/formatter.h"

namespace twinleaf::binlog {
namespace {

using catalog::Table;
using sql::QuoteIdentifier;

constexpr size_t kMaxStatementSize = 256 << 10;
constexpr size_t kMaxStatementRowCount = 1000;
// Of the changes that wait for Flush(), which a large transaction therefore needs several times.
constexpr size_t kMaxPendingSize = 8 << 20;
constexpr size_t kChangeOverhead = 256;

std::string QualifyName(const Table& table) {
  return QuoteIdentifier(table.database) + "." + QuoteIdentifier(table.name);
}

const std::string& GetLiteral(const Table& table, const LiteralRow& row, uint32_t position) {
  return row[position - std::count_if(table.columns.begin(), table.columns.begin() + position,
                                      std::mem_fn(&catalog::Column::is_hidden))];
}

// Returns the primary key of `row` in parentheses, or the names of its columns if `row` is empty.
std::string FormatKey(const Table& table, const LiteralRow& row) {
  std::string text;
  for (const catalog::IndexColumn& part : table.GetPrimaryIndex().columns) {
    text += text.empty() ? '(' : ',';
    text += row.empty() ? QuoteIdentifier(table.columns[part.position].name)
                        : GetLiteral(table, row, part.position);
  }
  return text + ')';
}

// Returns `row` with DEFAULT for its VIRTUAL columns. The value of a STORED one can depend on the
// settings of the session that wrote it, so it is not computed again.
LiteralRow OmitVirtualValues(const Table& table, LiteralRow row) {
  size_t index = 0;
  for (const catalog::Column& column : table.columns) {
    if (column.is_hidden || row.empty()) continue;
    if (column.IsVirtual()) row[index] = "DEFAULT";
    ++index;
  }
  return row;
}

std::string FormatRowCondition(const Table& table, const LiteralRow& row) {
  if (!table.HasHiddenKey()) return FormatKey(table, {}) + " = " + FormatKey(table, row);
  std::vector<std::string> conditions;
  std::string order;
  size_t index = 0;
  for (const catalog::Column& column : table.columns) {
    if (column.is_hidden) continue;
    const std::string& literal = row[index++];
    if (column.IsGenerated()) continue;
    const std::string name = QuoteIdentifier(column.name);
    std::string& condition = conditions.emplace_back(fmt::format("{} <=> {}", name, literal));
    if (column.type.IsString() && !column.type.HasMembers() && !column.type.IsBinaryString()) {
      condition += fmt::format(" AND CONVERT({} USING utf8mb4) COLLATE utf8mb4_0900_bin <=> {}",
                               name, literal);
    }
    // The numbers 0 and -0 are equal, and a dump has lost the sign.
    if (column.type.IsFloatingPoint() && literal.find("0.0000000000000000e") <= 1) {
      order += fmt::format("{} LEFT({}, 1) <> '{}'", order.empty() ? " ORDER BY" : ",", name,
                           literal[0]);
    }
    // The JSON values 1 and 1.0 are equal.
    if (column.type.id == TypeId::kJson) {
      condition += fmt::format(" AND CAST({} AS BINARY) <=> CAST({} AS BINARY)", name, literal);
    }
  }
  if (conditions.empty()) conditions.emplace_back("TRUE");
  return fmt::format("{}{} LIMIT 1", fmt::join(conditions, " AND "), order);
}

// MySQL does not log the rows that a referential action changes.
bool TriggersReferentialAction(const catalog::Catalog& catalog, const Table& table,
                               const SourceRowChange& change) {
  return std::ranges::any_of(catalog.GetReferencingKeys(table), [&](const auto& reference) {
    const catalog::ForeignKey& key = *reference.foreign_key;
    if (change.new_row.empty()) return key.on_delete >= catalog::ReferentialAction::kCascade;
    return key.on_update >= catalog::ReferentialAction::kCascade &&
           std::ranges::any_of(key.parent_columns, [&](const std::string& name) {
             const uint32_t position = table.FindColumn(name).value_or(0);
             return GetLiteral(table, change.old_row, position) !=
                    GetLiteral(table, change.new_row, position);
           });
  });
}

// Strict mode refuses the invalid value of an ENUM, which a source can have stored.
size_t CountInvalidEnums(const Table& table, const LiteralRow& row) {
  if (row.empty()) return 0;
  size_t index = 0;
  return std::ranges::count_if(table.columns, [&](const catalog::Column& column) {
    return !column.is_hidden && row[index++] == "0" && column.type.id == TypeId::kEnum;
  });
}

// Returns the literal of the AUTO_INCREMENT column, or an empty string.
std::string_view FindIdLiteral(const Table& table, const LiteralRow& row) {
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  return position && !row.empty() ? GetLiteral(table, row, *position) : std::string_view();
}

Status MakeDuplicateRowError(const Table& table) {
  return MakeError(errors::kDuplicateEntry, "Duplicate entry in '{}.{}'", table.database,
                   table.name);
}

Status MakeMissingRowError(const Table& table) {
  return MakeError(errors::kReplicatedRowMissing, "Can't find record in '{}.{}'", table.database,
                   table.name);
}

// Passes the elements of `items` to `execute`, separated by commas, in lists of a bounded size.
Status ExecuteInParts(const std::vector<std::string_view>& items,
                      absl::FunctionRef<Status(const std::string& list, size_t count)> execute) {
  std::string list;
  for (size_t i = 0, count = 0; i < items.size(); ++i) {
    list.append(count++ == 0 ? "" : ",").append(items[i]);
    if (i + 1 < items.size() && list.size() < kMaxStatementSize && count < kMaxStatementRowCount)
      continue;
    TL_RETURN_IF_ERROR(execute(std::exchange(list, {}), std::exchange(count, 0)));
  }
  return OkStatus();
}

}  // namespace

Status RowApplier::SetForeignKeyChecks(bool checks_foreign_keys) {
  if (std::exchange(checks_foreign_keys_, checks_foreign_keys) == checks_foreign_keys)
    return OkStatus();
  return target_.execute(fmt::format("SET foreign_key_checks = {:d}", checks_foreign_keys))
      .status();
}

Status RowApplier::AddEvent(const SourceRowsEvent& event, const catalog::Catalog& catalog) {
  const catalog::TablePointer table = catalog.FindTable(event.table->database, event.table->name);
  if (table == nullptr) {
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", event.table->database,
                     event.table->name);
  }
  TL_ASSIGN_OR_RETURN(const std::vector<SourceRowChange> changes, event.DecodeRows(*table));
  for (const SourceRowChange& change : changes) {
    if (change.old_row == change.new_row) continue;
    const bool triggers_action = event.checks_foreign_keys && !change.old_row.empty() &&
                                 TriggersReferentialAction(catalog, *table, change);
    // The column cannot store NULL, and an insertion would replace it by a generated value.
    if (FindIdLiteral(*table, change.new_row) == "NULL") {
      return MakeError(errors::kNullNotAllowed,
                       "A row of '{}.{}' has NULL in the AUTO_INCREMENT column", table->database,
                       table->name);
    }
    if (!triggers_action && CountInvalidEnums(*table, change.new_row) == 0 &&
        (change.old_row.empty() || !table->HasHiddenKey())) {
      TL_RETURN_IF_ERROR(AddNetChange(table, change));
      if (pending_size_ >= kMaxPendingSize) TL_RETURN_IF_ERROR(Flush());
      continue;
    }
    TL_RETURN_IF_ERROR(Flush());
    TL_RETURN_IF_ERROR(SetForeignKeyChecks(triggers_action));
    TL_RETURN_IF_ERROR(ApplyChange(*table, change));
  }
  return OkStatus();
}

Status RowApplier::AddNetChange(const catalog::TablePointer& table, const SourceRowChange& change) {
  TableChanges& table_changes = tables_.try_emplace(table->id, TableChanges{table}).first->second;
  auto& changes = table_changes.changes_by_key;
  pending_size_ += kChangeOverhead;
  if (!change.old_row.empty()) {
    const auto [entry, is_new] =
        changes.try_emplace(FormatKey(*table, change.old_row), NetChange{true});
    pending_size_ += entry->first.size();
    if (!is_new && !std::exchange(entry->second.new_row, std::nullopt))
      return MakeMissingRowError(*table);
  }
  if (change.new_row.empty()) return OkStatus();
  NetChange& net_change = changes[table->HasHiddenKey() ? fmt::to_string(changes.size())
                                                        : FormatKey(*table, change.new_row)];
  if (net_change.new_row) return MakeDuplicateRowError(*table);
  net_change.new_row =
      fmt::format("({})", fmt::join(OmitVirtualValues(*table, change.new_row), ","));
  pending_size_ += net_change.new_row->size();
  const std::string_view id_literal = FindIdLiteral(*table, change.new_row);
  uint64_t id = 0;
  std::from_chars(id_literal.begin(), id_literal.end(), id);
  table_changes.highest_id = std::max(table_changes.highest_id, id);
  return OkStatus();
}

Status RowApplier::Flush() {
  pending_size_ = 0;
  for (const auto& [id, changes] : std::exchange(tables_, {})) {
    TL_RETURN_IF_ERROR(SetForeignKeyChecks(false));
    TL_RETURN_IF_ERROR(FlushTable(changes));
  }
  return OkStatus();
}

// An update is a deletion and an insertion, so rows can exchange their unique keys.
Status RowApplier::FlushTable(const TableChanges& changes) {
  const Table& table = *changes.table;
  std::vector<std::string_view> old_keys;
  std::vector<std::string_view> new_rows;
  for (const auto& [key, change] : changes.changes_by_key) {
    if (change.had_row) old_keys.push_back(key);
    if (change.new_row) new_rows.push_back(*change.new_row);
  }
  TL_RETURN_IF_ERROR(ExecuteInParts(old_keys, [&](const std::string& list, size_t count) -> Status {
    TL_ASSIGN_OR_RETURN(
        const uint64_t deleted_count,
        target_.change_rows(table, fmt::format("DELETE FROM {} WHERE {} IN ({})",
                                               QualifyName(table), FormatKey(table, {}), list)));
    return deleted_count == count ? OkStatus() : MakeMissingRowError(table);
  }));
  TL_RETURN_IF_ERROR(ExecuteInParts(new_rows, [&](const std::string& list, size_t /*count*/) {
    return target_
        .change_rows(table, fmt::format("INSERT INTO {} VALUES {}", QualifyName(table), list))
        .status();
  }));
  const std::optional<uint32_t> id_position = table.FindAutoIncrementColumn();
  return id_position && changes.highest_id != 0
             ? target_.advance_sequence(table, *id_position, changes.highest_id)
             : OkStatus();
}

Status RowApplier::ApplyChange(const Table& table, const SourceRowChange& change) {
  const size_t invalid_count = CountInvalidEnums(table, change.new_row);
  const char* modifier = invalid_count != 0 ? "IGNORE " : "";
  // IGNORE turns all other errors into warnings too.
  const auto check_warnings = [&] {
    if (invalid_count == 0 || target_.count_warnings() <= invalid_count) return OkStatus();
    return MakeError(errors::kIncorrectValue,
                     "A row of '{}.{}' has an invalid ENUM value, and another value that the table "
                     "cannot store",
                     table.database, table.name);
  };
  if (change.old_row.empty()) {
    TL_ASSIGN_OR_RETURN(
        const uint64_t inserted_count,
        target_.change_rows(
            table, fmt::format("INSERT {}INTO {} VALUES ({})", modifier, QualifyName(table),
                               fmt::join(OmitVirtualValues(table, change.new_row), ","))));
    return inserted_count == 0 ? MakeDuplicateRowError(table) : check_warnings();
  }
  const LiteralRow new_row = OmitVirtualValues(table, change.new_row);
  std::vector<std::string> assignments;
  for (const catalog::Column& column : table.columns) {
    if (column.is_hidden || change.new_row.empty()) continue;
    assignments.push_back(QuoteIdentifier(column.name) + " = " + new_row[assignments.size()]);
  }
  const std::string head = assignments.empty()
                               ? "DELETE FROM " + QualifyName(table)
                               : fmt::format("UPDATE {}{} SET {}", modifier, QualifyName(table),
                                             fmt::join(assignments, ", "));
  TL_ASSIGN_OR_RETURN(
      const uint64_t row_count,
      target_.change_rows(table, head + " WHERE " + FormatRowCondition(table, change.old_row)));
  return row_count == 0 ? MakeMissingRowError(table) : check_warnings();
}

}  // namespace twinleaf::binlog
