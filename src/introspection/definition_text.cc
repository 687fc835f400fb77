#include "introspection/definition_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "catalog/timestamp_default.h"
#include "ddl/definitions/table_editor.h"
#include "sql/formatter.h"
#include "sql/lexer.h"
#include "sql/parser.h"
#include "types/format.h"

namespace twinleaf::introspection {
namespace {

using catalog::Column;
using catalog::Index;
using catalog::Table;
using sql::QuoteIdentifier;

std::string FormatNames(const std::vector<std::string>& names, std::string_view separator) {
  std::vector<std::string> quoted(names.size());
  std::ranges::transform(names, quoted.begin(), QuoteIdentifier);
  return fmt::format("({})", fmt::join(quoted, separator));
}

std::string FormatColumnNames(const Table& table, const std::vector<uint32_t>& positions,
                              std::string_view separator) {
  std::vector<std::string> names(positions.size());
  std::ranges::transform(positions, names.begin(),
                         [&](uint32_t position) { return table.columns[position].name; });
  return FormatNames(names, separator);
}

std::string FormatComment(std::string_view prefix, const std::string& comment) {
  return comment.empty() ? "" : fmt::format("{}{}", prefix, QuoteString(comment));
}

// Returns a comment that only Twinleaf executes, so that dumps also load into MySQL.
std::string HideFromMysql(std::string_view clause) {
  return fmt::format("/*!{} {} */", sql::kTwinleafCommentVersion, clause);
}

// MySQL ignores quotes while it skips a comment.
bool HasCommentDelimiter(const std::string& text) {
  return text.find("*/") != std::string::npos || text.find("/*") != std::string::npos;
}

// Returns a column name for the clause of HideFromMysql(), if need be as a hexadecimal literal.
std::string QuoteInComment(const std::string& name) {
  return HasCommentDelimiter(name) ? "0x" + FormatHex(name) : QuoteIdentifier(name);
}

std::string FormatConstraintName(const std::string& name, bool is_hidden) {
  const std::string clause = "CONSTRAINT " + QuoteIdentifier(name);
  return is_hidden && !HasCommentDelimiter(name) ? HideFromMysql(clause) : clause;
}

std::string FormatStoredExpression(const std::string& text, Syntax syntax) {
  const StatusOr<sql::ExpressionPointer> parsed = sql::ParseExpression(text);
  if (!parsed.ok()) return text;
  return sql::FormatExpression(
      **parsed, {.default_introducer = "utf8mb4", .is_portable = syntax == Syntax::kPortable});
}

bool IsCollationPrinted(const CollationInfo& collation) {
  return !collation.is_default || collation.id == kDefaultCollation;
}

std::string FormatDefaultClause(const Column& column, TimeZone time_zone, Syntax syntax) {
  const DefaultDescription description = DescribeDefault(column, time_zone, syntax);
  if (description.kind != DefaultDescription::Kind::kNone) return " DEFAULT " + description.clause;
  return column.type.nullable && column.type.id != TypeId::kText ? " DEFAULT NULL" : "";
}

DefaultDescription DescribeLiteralDefault(const DataType& type, std::string text) {
  if (type.id == TypeId::kBit) {
    text = fmt::format("b'{:b}'", std::strtoull(text.c_str(), nullptr, 10));
    return {DefaultDescription::Kind::kLiteral, text, text};
  }
  std::string clause = FormatStringLiteral(text);
  if (clause.starts_with('x')) clause = "0x" + FormatHex(text);  // MySQL's spelling in a default.
  // MySQL accepts only expressions for these types.
  if (type.id == TypeId::kText || type.id == TypeId::kJson) clause = "(" + clause + ")";
  if (type.IsBinaryString() && !text.empty()) {
    if (type.id == TypeId::kChar) text.erase(text.find_last_not_of('\0') + 1);
    text = "0x" + FormatHex(text);
  }
  return {DefaultDescription::Kind::kLiteral, std::move(text), std::move(clause)};
}

std::string FormatIndex(const Table& table, const Index& index, Syntax syntax) {
  std::vector<std::string> parts;
  for (const catalog::IndexColumn& part : index.columns) {
    const Column& column = table.columns[part.position];
    parts.push_back(column.IsIndexExpression() ? "(" + FormatGeneration(column, syntax) + ")"
                                               : QuoteIdentifier(column.name));
    if (part.prefix_length != 0) parts.back() += fmt::format("({})", part.prefix_length);
    if (part.is_descending) parts.back() += " DESC";
  }
  const bool is_declared_global = index.is_global && !table.RequiresGlobalIndex(index);
  const std::string head = IsPrimaryKey(index) ? "PRIMARY KEY"
                                               : fmt::format("{}KEY {}",
                                                             index.is_unique     ? "UNIQUE "
                                                             : index.is_fulltext ? "FULLTEXT "
                                                                                 : "",
                                                             QuoteIdentifier(index.name));
  // SQLAlchemy accepts a versioned comment only after the parts.
  return fmt::format("{} ({}){}{}{}{}", head, fmt::join(parts, ","),
                     is_declared_global ? " " + HideFromMysql("GLOBAL") : "",
                     index.is_declared_local ? " " + HideFromMysql("LOCAL") : "",
                     FormatComment(" COMMENT ", index.comment),
                     index.is_invisible ? " /*!80000 INVISIBLE */" : "");
}

std::string FormatForeignKey(const Table& table, const catalog::ForeignKey& key, bool hides_name) {
  std::string text = fmt::format(
      "{} FOREIGN KEY {} REFERENCES {}{} {}", FormatConstraintName(key.name, hides_name),
      FormatColumnNames(table, key.columns, ", "),
      key.parent_database == table.database ? "" : QuoteIdentifier(key.parent_database) + ".",
      QuoteIdentifier(key.parent_table), FormatNames(key.parent_columns, ", "));
  for (const auto& [event, action] :
       {std::pair("DELETE", key.on_delete), {"UPDATE", key.on_update}}) {
    if (action == catalog::ReferentialAction::kNoAction) continue;
    text += fmt::format(" ON {} {}", event, FormatReferentialAction(action));
  }
  return text;
}

}  // namespace

std::vector<TableElement> ListTableElements(const Table& table, Syntax syntax,
                                            const HiddenConstraints& hidden) {
  std::vector<TableElement> elements;
  for (const Index* index : ListIndexes(table)) {
    elements.push_back(
        {FormatIndex(table, *index, syntax),
         IsPrimaryKey(*index) ? "PRIMARY KEY" : "KEY " + QuoteIdentifier(index->name)});
  }
  const auto add_constraints = [&](const auto& constraints, const char* keyword,
                                   const std::set<std::string>& hidden_names, auto format) {
    const auto first_index = std::ssize(elements);
    for (const auto& constraint : constraints) {
      if (constraint.state != catalog::SchemaState::kPublic) continue;
      const bool is_hidden = hidden_names.contains(constraint.name);
      elements.push_back({format(constraint, is_hidden), keyword + QuoteIdentifier(constraint.name),
                          true, is_hidden});
    }
    std::ranges::sort(elements.begin() + first_index, elements.end(), {},
                      &TableElement::definition);
  };
  add_constraints(table.foreign_keys, "FOREIGN KEY ", hidden.foreign_keys,
                  [&](const catalog::ForeignKey& key, bool is_hidden) {
                    return FormatForeignKey(table, key, hidden.has_foreign_key_names && !is_hidden);
                  });
  add_constraints(
      table.checks, "CHECK ", {}, [&](const catalog::CheckConstraint& check, bool /*is_hidden*/) {
        return fmt::format("{} CHECK ({}){}",
                           FormatConstraintName(check.name, hidden.has_check_names),
                           syntax == Syntax::kPortable ? FormatCheck(check) : check.expression,
                           check.is_enforced ? "" : " /*!80016 NOT ENFORCED */");
      });
  return elements;
}

DefaultDescription DescribeDefault(const Column& column, TimeZone time_zone, Syntax syntax) {
  using Kind = DefaultDescription::Kind;
  if (!column.default_expression.has_value() || column.IsGenerated()) return {};
  if (const std::optional<Value> timestamp = catalog::GetTimestampDefault(column)) {
    return DescribeLiteralDefault(column.type, FormatValue(*timestamp, column.type, time_zone));
  }
  std::string text = *column.default_expression;
  const StatusOr<sql::ExpressionPointer> parsed = sql::ParseExpression(text);
  if (!parsed.ok()) return {Kind::kExpression, text, text};
  const sql::Expression& value = **parsed;
  if (column.HasExpressionDefault()) {
    text = FormatStoredExpression(text, syntax);
    return {Kind::kExpression, EscapeExpression(text), "(" + text + ")"};
  }
  if (value.kind == sql::Expression::Kind::kFunction) {
    text = value.arguments.empty() ? "CURRENT_TIMESTAMP"
                                   : fmt::format("CURRENT_TIMESTAMP({})", value.arguments[0]->text);
    return {Kind::kCurrentTime, text, text};
  }
  return DescribeLiteralDefault(column.type, column.type.IsNumeric() ? text : value.text);
}

std::string FormatGeneration(const Column& column, Syntax syntax) {
  return column.IsGenerated() ? FormatStoredExpression(*column.default_expression, syntax) : "";
}

std::string FormatCheck(const catalog::CheckConstraint& check) {
  return FormatStoredExpression(check.expression, Syntax::kPortable);
}

std::string FormatViewQuery(const catalog::View& view, Syntax syntax) {
  if (syntax != Syntax::kPortable) return view.query.text();
  const StatusOr<sql::QueryPointer> parsed = sql::ParseQuery(view.query);
  return parsed.ok() ? sql::FormatQuery(**parsed, {.is_portable = true}) : view.query.text();
}

std::string_view FormatGeneratedKind(const Column& column) {
  return column.generated_kind == catalog::GeneratedKind::kStored ? "STORED" : "VIRTUAL";
}

std::string EscapeExpression(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"'", "\\'"}});
}

std::string FormatCurrentTime(const DataType& type) {
  return type.scale == 0 ? "CURRENT_TIMESTAMP" : fmt::format("CURRENT_TIMESTAMP({})", type.scale);
}

std::string_view FormatReferentialAction(catalog::ReferentialAction action) {
  constexpr std::array kNames = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL"};
  return kNames.at(static_cast<size_t>(action));
}

bool IsPrimaryKey(const Index& index) { return index.name == ddl::kPrimaryIndexName; }

bool HasNullablePart(const Table& table, const Index& index) {
  return std::ranges::any_of(index.columns, [&](const catalog::IndexColumn& part) {
    return table.columns[part.position].type.nullable;
  });
}

std::vector<const Index*> ListIndexes(const Table& table) {
  std::vector<const Index*> indexes;
  for (const Index& index : table.indexes) {
    if (!index.is_hidden) indexes.push_back(&index);
  }
  std::ranges::stable_sort(indexes, {}, [&](const Index* index) {
    if (!index->is_unique) return index->is_fulltext ? 4 : 3;
    return IsPrimaryKey(*index) ? 0 : HasNullablePart(table, *index) ? 2 : 1;
  });
  return indexes;
}

const CollationInfo& GetNamedCollation(std::string_view name) {
  return GetCollationInfo(FindCollation(name).value_or(kDefaultCollation));
}

std::pair<std::string, std::string> GetDefiner(const catalog::View& view) {
  if (view.creator_name.empty()) return {"root", "%"};
  return {view.creator_name, view.creator_host};
}

std::string FormatCreateDatabase(const catalog::Database& database, bool if_not_exists) {
  const CollationInfo& collation = GetNamedCollation(database.collation);
  return fmt::format(
      "CREATE DATABASE {}{} /*!40100 DEFAULT CHARACTER SET {}{} */ /*!80016 DEFAULT ENCRYPTION='N' "
      "*/",
      if_not_exists ? "/*!32312 IF NOT EXISTS*/ " : "", QuoteIdentifier(database.name),
      collation.character_set_name,
      IsCollationPrinted(collation) ? fmt::format(" COLLATE {}", collation.name) : "");
}

std::string FormatColumn(const Table& table, const Column& column, TimeZone time_zone,
                         Syntax syntax) {
  std::string text = fmt::format("{} {}", QuoteIdentifier(column.name), FormatType(column.type));
  if (column.type.HasMembers() || (column.type.IsString() && !column.type.IsBinaryString())) {
    const CollationInfo& collation = GetCollationInfo(column.type.collation);
    const bool is_inherited = collation.name == table.collation;
    if (!is_inherited) text += fmt::format(" CHARACTER SET {}", collation.character_set_name);
    if (!is_inherited || !collation.is_default) text += fmt::format(" COLLATE {}", collation.name);
  }
  if (column.IsGenerated()) {
    text += fmt::format(" GENERATED ALWAYS AS ({}) {}", FormatGeneration(column, syntax),
                        FormatGeneratedKind(column));
  }
  if (!column.type.nullable) {
    text += " NOT NULL";
  } else if (column.type.id == TypeId::kTimestamp) {
    text += " NULL";
  }
  if (!column.IsGenerated()) text += FormatDefaultClause(column, time_zone, syntax);
  if (column.on_update_expression) text += " ON UPDATE " + FormatCurrentTime(column.type);
  if (column.sequence_id != 0) text += " AUTO_INCREMENT";
  return text + FormatComment(" COMMENT ", column.comment);
}

std::string FormatCreateTable(const Table& table, TimeZone time_zone, Syntax syntax,
                              const HiddenConstraints& hidden, bool names_unordered_ids) {
  std::vector<std::string> lines;
  for (const Column& column : table.columns) {
    if (!column.is_hidden) lines.push_back(FormatColumn(table, column, time_zone, syntax));
  }
  for (const TableElement& element : ListTableElements(table, syntax, hidden)) {
    if (element.is_hidden && !HasCommentDelimiter(element.definition)) {
      lines.back() += "\n  " + HideFromMysql(", " + element.definition);
    } else {
      lines.push_back(element.definition);
    }
  }

  std::string text = fmt::format("CREATE {}TABLE {} (\n  {}\n) ENGINE=InnoDB",
                                 table.is_temporary ? "TEMPORARY " : "",
                                 QuoteIdentifier(table.name), fmt::join(lines, ",\n  "));
  if (table.auto_increment_start > 1 && table.FindAutoIncrementColumn().has_value()) {
    text += fmt::format(" AUTO_INCREMENT={}", table.auto_increment_start);
  }
  const CollationInfo& collation = GetNamedCollation(table.collation);
  text += fmt::format(" DEFAULT CHARSET={}", collation.character_set_name);
  if (IsCollationPrinted(collation)) text += fmt::format(" COLLATE={}", collation.name);
  if (table.has_dynamic_row_format) text += " ROW_FORMAT=DYNAMIC";
  text += FormatComment(" COMMENT=", table.comment);
  if (const std::optional<uint32_t> position = table.FindTtlColumn()) {
    const catalog::Column& column = table.columns[*position];
    std::string option =
        fmt::format("TTL={} + INTERVAL {}", QuoteInComment(column.name), column.ttl_interval);
    // The name of a time zone has no quote and no comment delimiter.
    if (!column.ttl_time_zones.empty())
      option += fmt::format(" AT TIME ZONE '{}'", fmt::join(column.ttl_time_zones, "' AND '"));
    text += " " + HideFromMysql(option);
  }
  if (const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
      position && names_unordered_ids && !table.is_temporary &&
      table.columns[*position].sequence_mode == catalog::SequenceMode::kUnordered) {
    text += " " + HideFromMysql("AUTO_INCREMENT_MODE=UNORDERED");
  }
  if (table.IsUnsharded()) {
    text += " " + HideFromMysql("UNSHARDED");
  } else if (table.has_explicit_shard_key) {
    std::vector<std::string> names(table.shard_key.size());
    std::ranges::transform(table.shard_key, names.begin(), [&](uint32_t position) {
      return QuoteInComment(table.columns[position].name);
    });
    text += " " + HideFromMysql(fmt::format("SHARD KEY ({})", fmt::join(names, ",")));
  }
  return table.is_reference ? text + " " + HideFromMysql("REFERENCE") : text;
}

std::string FormatCreateView(const catalog::View& view) {
  const auto [user, host] = GetDefiner(view);
  return fmt::format(
      "CREATE ALGORITHM=UNDEFINED DEFINER={}@{} SQL SECURITY {} {}VIEW {} {} AS {}",
      QuoteIdentifier(user), QuoteIdentifier(host), view.is_invoker ? "INVOKER" : "DEFINER",
      view.materialized_table_id == 0 ? "" : HideFromMysql("MATERIALIZED") + " ",
      QuoteIdentifier(view.name), FormatNames(view.column_names, ","), FormatViewQuery(view));
}

}  // namespace twinleaf::introspection
