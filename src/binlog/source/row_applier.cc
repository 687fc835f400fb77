#include "binlog/source/row_applier.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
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
bool TriggersReferentialAction(const catalog::ForeignKey& key, const Table& table,
                               const SourceRowChange& change) {
  if (change.new_row.empty()) return key.on_delete >= catalog::ReferentialAction::kCascade;
  return key.on_update >= catalog::ReferentialAction::kCascade &&
         std::ranges::any_of(key.parent_columns, [&](const std::string& name) {
           const uint32_t position = table.FindColumn(name).value_or(0);
           return GetLiteral(table, change.old_row, position) !=
                  GetLiteral(table, change.new_row, position);
         });
}

std::string FormatChildQuery(const catalog::ForeignKeyReference& reference, const Table& parent,
                             const LiteralRow& parent_row) {
  const auto& [child, key] = reference;
  std::vector<std::string> conditions;
  conditions.reserve(key->columns.size());
  for (size_t i = 0; i < key->columns.size(); ++i) {
    conditions.push_back(
        QuoteIdentifier(child->columns[key->columns[i]].name) + " = " +
        GetLiteral(parent, parent_row, parent.FindColumn(key->parent_columns[i]).value_or(0)));
  }
  return fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1", QualifyName(*child),
                     fmt::join(conditions, " AND "));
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

// Returns whether a channel evaluates expressions when it writes a row of `table`.
bool EvaluatesExpressions(const Table& table) {
  return !table.checks.empty() ||
         std::ranges::any_of(table.columns, [](const catalog::Column& column) {
           return column.IsVirtual() || column.IsIndexExpression();
         });
}

// Returns whether the error `status` can be a warning without strict mode.
bool IsDataError(const Status& status) {
  const ErrorCode code = GetErrorCode(status);
  const std::string_view state = code.GetSqlState();
  return state.starts_with("22") || state.starts_with("01") ||
         HasErrorCode(status, errors::kIncorrectColumnValue) ||
         HasErrorCode(status, errors::kIncorrectFunctionValue);
}

// Fails unless strict mode accepts each value of `row` for its column.
Status CheckValues(const Table& table, const LiteralRow& row) {
  expression::EvaluationContext context;
  context.strict = context.allow_zero_dates = context.allow_zero_date_parts = true;
  size_t index = 0;
  for (const catalog::Column& column : table.columns) {
    if (column.is_hidden) continue;
    const std::string& literal = row[index++];
    if (literal.starts_with(kDocumentIntroducer) && column.type.id == TypeId::kJson) continue;
    TL_ASSIGN_OR_RETURN(const auto constant, ddl::BindStoredExpression(literal, table));
    Value value;
    TL_RETURN_IF_ERROR(
        constant->EvaluateForColumn({}, column.type, {column.name, 1}, context, &value));
  }
  return OkStatus();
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
    bool triggers_action = false;
    if (event.checks_foreign_keys && !change.old_row.empty()) {
      TL_ASSIGN_OR_RETURN(triggers_action, CheckReferentialActions(catalog, *table, change));
    }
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

StatusOr<bool> RowApplier::CheckReferentialActions(const catalog::Catalog& catalog,
                                                   const Table& table,
                                                   const SourceRowChange& change) {
  bool has_action = false;
  std::vector<catalog::ForeignKeyReference> ignored_keys;
  for (const catalog::ForeignKeyReference& reference : catalog.GetReferencingKeys(table)) {
    const auto& [child, key] = reference;
    if (!TriggersReferentialAction(*key, table, change)) continue;
    if (target_.ignores_foreign_keys(*child)) {
      ignored_keys.push_back(reference);
    } else {
      has_action = true;
    }
  }
  if (!has_action) return false;
  for (const catalog::ForeignKeyReference& reference : ignored_keys) {
    const auto& [child, key] = reference;
    TL_RETURN_IF_ERROR(Flush());
    TL_ASSIGN_OR_RETURN(const std::string row,
                        target_.query_text(FormatChildQuery(reference, table, change.old_row)));
    if (row.empty()) continue;
    return MakeError(errors::kInvalidArgument,
                     "Foreign key '{}' would change rows of '{}.{}', whose engine at the source "
                     "ignores foreign keys. Drop the key until the cutover",
                     key->name, child->database, child->name);
  }
  return true;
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
  if (EvaluatesExpressions(*table)) {
    net_change.logged_row = change.new_row;
    pending_size_ += net_change.new_row->size() + change.new_row.size() * sizeof(std::string);
  }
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
  std::vector<const LiteralRow*> logged_rows;
  for (const auto& [key, change] : changes.changes_by_key) {
    if (change.had_row) old_keys.push_back(key);
    if (!change.new_row) continue;
    new_rows.push_back(*change.new_row);
    logged_rows.push_back(&change.logged_row);
  }
  TL_RETURN_IF_ERROR(ExecuteInParts(old_keys, [&](const std::string& list, size_t count) -> Status {
    TL_ASSIGN_OR_RETURN(
        const uint64_t deleted_count,
        target_.change_rows(table, fmt::format("DELETE FROM {} WHERE {} IN ({})",
                                               QualifyName(table), FormatKey(table, {}), list)));
    return deleted_count == count ? OkStatus() : MakeMissingRowError(table);
  }));
  size_t written_count = 0;
  TL_RETURN_IF_ERROR(ExecuteInParts(new_rows, [&](const std::string& list, size_t count) {
    written_count += count;
    return WriteRows(table, fmt::format("INSERT INTO {} VALUES {}", QualifyName(table), list),
                     std::span(logged_rows).first(written_count).last(count))
        .status();
  }));
  const std::optional<uint32_t> id_position = table.FindAutoIncrementColumn();
  return id_position && changes.highest_id != 0
             ? target_.advance_sequence(table, *id_position, changes.highest_id)
             : OkStatus();
}

StatusOr<uint64_t> RowApplier::WriteRows(const Table& table, const std::string& statement,
                                         std::span<const LiteralRow* const> logged_rows) {
  StatusOr<uint64_t> row_count = target_.change_rows(table, statement);
  if (row_count.ok() || logged_rows.empty() || !EvaluatesExpressions(table) ||
      !IsDataError(row_count.status()) || !target_.is_in_transaction()) {
    return row_count;
  }
  for (const LiteralRow* row : logged_rows) TL_RETURN_IF_ERROR(CheckValues(table, *row));
  TL_RETURN_IF_ERROR(target_.set_strict_mode(false));
  row_count = target_.change_rows(table, statement);
  TL_RETURN_IF_ERROR(target_.set_strict_mode(true));
  return row_count;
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
  std::vector<const LiteralRow*> logged_rows;
  if (!change.new_row.empty()) logged_rows.push_back(&change.new_row);
  TL_ASSIGN_OR_RETURN(
      const uint64_t row_count,
      WriteRows(table, head + " WHERE " + FormatRowCondition(table, change.old_row), logged_rows));
  return row_count == 0 ? MakeMissingRowError(table) : check_warnings();
}

}  // namespace twinleaf::binlog
