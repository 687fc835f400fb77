#include "binlog/source/schema_change_effect.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/errors.h"
#include "binlog/event.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/mysql_table_copy.h"
#include "sql/formatter.h"

namespace twinleaf::binlog {
namespace {

using TypeKind = sql::TypeName::Kind;
using Words = std::initializer_list<std::string_view>;

constexpr uint64_t MakeMask(std::initializer_list<int> bits) {
  uint64_t mask = 0;
  for (const int bit : bits) mask |= uint64_t{1} << bit;
  return mask;
}

// The bits of sql_mode.
constexpr uint64_t kStrictModes = MakeMask({21, 22});
// FormatSettings() applies these.
constexpr uint64_t kAppliedModes = kStrictModes | MakeMask({1, 2, 19, 20, 23, 24});
// These only decide which statements fail, or stand for other modes: IGNORE_SPACE,
// ONLY_FULL_GROUP_BY, NO_UNSIGNED_SUBTRACTION, NO_DIR_IN_CREATE, ANSI, ERROR_FOR_DIVISION_BY_ZERO,
// TRADITIONAL, NO_AUTO_CREATE_USER and NO_ENGINE_SUBSTITUTION.
constexpr uint64_t kHarmlessModes = MakeMask({3, 5, 6, 7, 18, 26, 27, 28, 30});

bool IsOneOf(std::string_view token, Words words) { return std::ranges::count(words, token) != 0; }

bool HasDate(TypeKind kind) {
  return kind == TypeKind::kDate || kind == TypeKind::kDateTime || kind == TypeKind::kTimestamp;
}

bool HasTime(TypeKind kind) {
  return kind == TypeKind::kTime || kind == TypeKind::kDateTime || kind == TypeKind::kTimestamp;
}

// Returns whether the text of a date and time ends with an offset such as "+02:00".
bool HasUtcOffset(std::string_view text) {
  constexpr size_t kOffsetSize = 6;
  if (text.size() <= kOffsetSize) return false;
  const std::string_view suffix = text.substr(text.size() - kOffsetSize);
  return (suffix[0] == '+' || suffix[0] == '-') && suffix[3] == ':';
}

bool CanHaveUtcOffset(const DataType& type) { return type.IsString() || type.id == TypeId::kJson; }

// A column that a statement creates, adds or changes.
struct DefinedColumn {
  const sql::ColumnDefinition* definition = nullptr;
  const catalog::Column* old_column = nullptr;
  // Includes that of a later ALTER COLUMN in the statement.
  const sql::Expression* default_value = nullptr;
};

class EffectChecker {
 public:
  EffectChecker(const SourceStatement& statement, const sql::DdlStatement& change,
                std::span<const std::string> tokens, const SchemaChangeTarget& target)
      : statement_(statement), tokens_(tokens), target_(target) {
    if (const auto* creation = std::get_if<sql::CreateTable>(&change.command)) {
      AddElements(creation->elements);
      text_options_ = creation->options.text;
    } else if (const auto* alteration = std::get_if<sql::AlterTable>(&change.command)) {
      table_ = statement.FindTable(alteration->table, target.catalog);
      AddElements(alteration->added);
      if (table_ != nullptr) AddActions(alteration->actions);
      text_options_ = alteration->options.text;
    } else if (const auto* database = std::get_if<sql::CreateDatabase>(&change.command)) {
      text_options_ = database->text;
    } else if (const auto* database_change = std::get_if<sql::AlterDatabase>(&change.command)) {
      text_options_ = database_change->text;
    }
  }

  Status CheckSettings() const {
    if (statement_.unknown_variable) {
      return MakeUnsupportedError(
          fmt::format("the session setting with code {}", *statement_.unknown_variable));
    }
    if (!statement_.has_explicit_timestamp_defaults && HasImplicitTimestampAttributes()) {
      return MakeUnsupportedError("TIMESTAMP columns with explicit_defaults_for_timestamp = OFF");
    }
    if (statement_.utf8mb4_collation_id != GetMysqlId(kDefaultCollation) &&
        UsesDefaultUtf8mb4Collation()) {
      return MakeUnsupportedError("another value of default_collation_for_utf8mb4");
    }
    if (statement_.time_name_locale != 0 && (table_ != nullptr || !expressions_.empty()) &&
        CallsFunction({"date_format", "dayname", "from_unixtime", "monthname"})) {
      return MakeUnsupportedError("another value of lc_time_names");
    }
    return CheckSqlMode();
  }

  // MySQL does not log the values that existing rows get.
  Status CheckComputedValues() const {
    if (!target_.has_source_time_zone && std::ranges::any_of(new_defaults_, HasZonedDefault)) {
      return MakeTimeZoneError();
    }
    if (!target_.has_source_time_zone && table_ != nullptr &&
        statement_.FindIfCopiesTable().value_or(!AddsOnlyPlainColumns()) &&
        !ddl::ListZonedStoredColumns(*table_).empty()) {
      TL_RETURN_IF_ERROR(RefuseIfRowExists("TRUE", MakeTimeZoneError()));
    }
    for (const DefinedColumn& column : columns_) {
      if (!target_.has_source_time_zone && HasZonedDefault(column)) return MakeTimeZoneError();
      if (table_ == nullptr) continue;
      if (!target_.has_source_time_zone && HasZonedValues(column)) {
        TL_RETURN_IF_ERROR(RefuseIfRowExists("TRUE", MakeTimeZoneError()));
      }
      if (!target_.copies_bytes_of_bits && column.old_column != nullptr &&
          column.old_column->type.id == TypeId::kBit &&
          IsTextOrBlob(column.definition->type.kind)) {
        TL_RETURN_IF_ERROR(RefuseIfRowExists(
            sql::QuoteIdentifier(column.old_column->name) + " IS NOT NULL",
            MakeUnsupportedError("a conversion from BIT to TEXT or BLOB before FINALIZE UPGRADE")));
      }
      if (column.definition->is_auto_increment) TL_RETURN_IF_ERROR(CheckNumbering(column));
      if (IsDefaultEvaluated(column, expression::kVolatile | expression::kNeedsSession)) {
        TL_RETURN_IF_ERROR(RefuseIfRowExists(
            "TRUE", MakeUnsupportedError(fmt::format(
                        "replicating the default of the new column '{}' for existing rows",
                        column.definition->name))));
      }
    }
    return OkStatus();
  }

 private:
  void AddColumn(const sql::ColumnDefinition& definition, const catalog::Column* old_column) {
    columns_.push_back({&definition, old_column, definition.default_value.get()});
    if (definition.generation != nullptr) expressions_.push_back(definition.generation.get());
  }

  void AddElements(const sql::TableElements& elements) {
    for (const sql::ColumnDefinition& column : elements.columns) AddColumn(column, nullptr);
    for (const sql::CheckDefinition& check : elements.checks)
      expressions_.push_back(check.condition.get());
    for (const sql::IndexDefinition& index : elements.indexes) {
      for (const sql::KeyPart& part : index.parts) {
        if (part.expression != nullptr) expressions_.push_back(part.expression.get());
      }
    }
  }

  void AddActions(const std::vector<sql::AlterAction>& actions) {
    using enum sql::AlterAction::Kind;
    for (const sql::AlterAction& action : actions) {
      const std::optional<uint32_t> position = table_->FindColumn(action.name);
      const catalog::Column* old_column = position ? &table_->columns[*position] : nullptr;
      if (action.kind == kAddColumn) AddColumn(action.column, nullptr);
      if (action.kind == kChangeColumn) AddColumn(action.column, old_column);
      if (action.kind != kSetDefault) continue;
      for (DefinedColumn& column : columns_) {
        if (!catalog::AreNamesEqual(column.definition->name, action.name)) continue;
        column.default_value = action.column.default_value.get();
      }
      if (old_column != nullptr && action.column.default_value != nullptr) {
        new_defaults_.push_back({&action.column, old_column, action.column.default_value.get()});
      }
    }
  }

  // The source uses its time zone for the default of such a column without copying the table.
  bool AddsOnlyPlainColumns() const {
    const auto is_plain_addition = [](const DefinedColumn& column) {
      return column.old_column == nullptr && !column.definition->is_default_parenthesized;
    };
    return !columns_.empty() && expressions_.empty() &&
           std::ranges::all_of(columns_, is_plain_addition) && !HasToken([&](size_t i) {
             return IsOneOf(tokens_[i], {"convert", "foreign", "primary"});
           });
  }

  std::string_view GetToken(size_t index) const {
    return index < tokens_.size() ? tokens_[index] : std::string_view();
  }

  bool HasToken(absl::FunctionRef<bool(size_t index)> predicate) const {
    for (size_t i = 0; i < tokens_.size(); ++i) {
      if (predicate(i)) return true;
    }
    return false;
  }

  bool CallsFunction(Words names) const {
    return HasToken([&](size_t i) { return IsOneOf(tokens_[i], names) && GetToken(i + 1) == "("; });
  }

  // Returns whether a TIMESTAMP column has neither NULL nor both NOT NULL and DEFAULT.
  bool HasImplicitTimestampAttributes() const {
    return std::ranges::any_of(columns_, [](const DefinedColumn& column) {
      const std::optional<bool> is_nullable = column.definition->is_nullable;
      return column.definition->type.kind == TypeKind::kTimestamp &&
             (!is_nullable || (!*is_nullable && column.default_value == nullptr));
    });
  }

  // Returns whether the statement names utf8mb4 other than in a definition that has a collation.
  bool UsesDefaultUtf8mb4Collation() const {
    const auto has_both = [](const auto& options) {
      return options.character_set == "utf8mb4" && !options.collation.empty();
    };
    const auto complete_count =
        has_both(text_options_) + std::ranges::count_if(columns_, [&](const DefinedColumn& column) {
          return has_both(column.definition->type);
        });
    return std::ranges::count_if(tokens_, [](const std::string& token) {
             return IsOneOf(token, {"utf8mb4", "'utf8mb4'", "`utf8mb4`"});
           }) > complete_count;
  }

  // Returns whether the statement evaluates an expression other than a literal or NOW().
  bool HasExpression() const {
    return !expressions_.empty() || std::ranges::any_of(columns_, [&](const DefinedColumn& column) {
      return table_ != nullptr && column.old_column == nullptr && column.default_value != nullptr &&
             column.default_value->kind != sql::Expression::Kind::kLiteral &&
             !column.default_value->arguments.empty();
    });
  }

  bool UsesReal() const { return std::ranges::count(tokens_, "real") != 0; }

  bool HasPrefixNot() const {
    return HasToken([&](size_t i) {
      return tokens_[i] == "not" && !IsOneOf(GetToken(i - 1), {"if", "is"}) &&
             !IsOneOf(GetToken(i + 1),
                      {"between", "enforced", "in", "like", "null", "regexp", "rlike"});
    });
  }

  bool ReadsPaddedText() const {
    const auto is_padded = [](const catalog::Column& column) {
      return column.type.id == TypeId::kChar && !column.type.IsBinaryString();
    };
    const auto is_defined_as_char = [](const DefinedColumn& column) {
      return column.definition->type.kind == TypeKind::kChar;
    };
    const auto converts_padding = [&](const DefinedColumn& column) {
      return column.old_column != nullptr && is_padded(*column.old_column) &&
             !is_defined_as_char(column);
    };
    const bool has_padding = std::ranges::any_of(columns_, is_defined_as_char) ||
                             (table_ != nullptr && std::ranges::any_of(table_->columns, is_padded));
    return (has_padding && HasExpression()) || std::ranges::any_of(columns_, converts_padding);
  }

  bool MayRoundFraction() const {
    const auto has_fraction = [](const DefinedColumn& column) {
      return column.default_value != nullptr &&
             sql::FormatExpression(*column.default_value).find('.') != std::string::npos;
    };
    const auto rounds_new_default = [&](const DefinedColumn& column) {
      return column.old_column->type.IsTemporal() && has_fraction(column);
    };
    const auto rounds_value = [&](const DefinedColumn& column) {
      const sql::TypeName& type = column.definition->type;
      const bool is_temporal = HasTime(type.kind) || HasDate(type.kind);
      if (is_temporal && has_fraction(column)) return true;
      if (column.old_column == nullptr) return false;
      const DataType& old_type = column.old_column->type;
      if (!old_type.IsTemporal()) return is_temporal;
      return old_type.scale > (HasTime(type.kind) ? type.length.value_or(0) : 0);
    };
    return std::ranges::any_of(columns_, rounds_value) ||
           std::ranges::any_of(new_defaults_, rounds_new_default) ||
           (HasExpression() && HasTemporalType());
  }

  bool HasTemporalType() const {
    return HasToken([&](size_t i) {
             return IsOneOf(tokens_[i], {"date", "datetime", "time", "timestamp"});
           }) ||
           (table_ != nullptr &&
            std::ranges::any_of(table_->columns, &DataType::IsTemporal, &catalog::Column::type));
  }

  // Strict mode refuses an invalid date here, and the others replace it by the zero date.
  bool MayReplaceInvalidDate() const {
    const auto converts_to_date = [](const DefinedColumn& column) {
      return column.old_column != nullptr && !column.old_column->type.HasDate() &&
             HasDate(column.definition->type.kind);
    };
    return (statement_.sql_mode_flags & kStrictModes) == 0 &&
           (std::ranges::any_of(columns_, converts_to_date) || HasExpression());
  }

  Status CheckSqlMode() const {
    struct MissingMode {
      int bit;
      const char* name;
      bool (EffectChecker::*has_effect)() const;
    };
    constexpr MissingMode kMissingModes[] = {
        {0, "REAL_AS_FLOAT", &EffectChecker::UsesReal},
        {25, "ALLOW_INVALID_DATES", &EffectChecker::MayReplaceInvalidDate},
        {29, "HIGH_NOT_PRECEDENCE", &EffectChecker::HasPrefixNot},
        {31, "PAD_CHAR_TO_FULL_LENGTH", &EffectChecker::ReadsPaddedText},
        {32, "TIME_TRUNCATE_FRACTIONAL", &EffectChecker::MayRoundFraction}};
    uint64_t modes = statement_.sql_mode_flags & ~kAppliedModes & ~kHarmlessModes;
    for (const MissingMode& mode : kMissingModes) {
      if ((modes & MakeMask({mode.bit})) != 0 && (this->*mode.has_effect)()) {
        return MakeUnsupportedError(fmt::format("sql_mode {}", mode.name));
      }
      modes &= ~MakeMask({mode.bit});
    }
    if (modes == 0) return OkStatus();
    return MakeUnsupportedError(fmt::format("bit {} of sql_mode", std::countr_zero(modes)));
  }

  static Status MakeTimeZoneError() {
    return MakeUnsupportedError(
        "a schema change that depends on time_zone = SYSTEM, if that zone has no fixed offset");
  }

  static bool HasZonedDefault(const DefinedColumn& column) {
    const sql::Expression* value = column.default_value;
    if (value == nullptr || value->kind != sql::Expression::Kind::kLiteral) return false;
    const bool has_definition = !column.definition->name.empty();
    const TypeKind kind = column.definition->type.kind;
    if (has_definition ? kind == TypeKind::kTimestamp
                       : column.old_column->type.id == TypeId::kTimestamp) {
      return !HasUtcOffset(value->text) &&
             value->text.find_first_of("123456789") != std::string::npos;
    }
    // The other temporal types store the local time of such an instant.
    return HasUtcOffset(value->text) &&
           (has_definition ? HasDate(kind) || HasTime(kind) : column.old_column->type.IsTemporal());
  }

  // Returns whether the rows need another UTC offset than that of the statement's time.
  bool HasZonedValues(const DefinedColumn& column) const {
    const TypeKind kind = column.definition->type.kind;
    if (column.definition->generation != nullptr)
      return MayUseTimeZone(*column.definition->generation) || kind == TypeKind::kTimestamp;
    if (column.old_column != nullptr) {
      const DataType& old_type = column.old_column->type;
      return (old_type.id == TypeId::kTimestamp) != (kind == TypeKind::kTimestamp) ||
             (CanHaveUtcOffset(old_type) && (HasDate(kind) || HasTime(kind)));
    }
    const sql::Expression* value = column.default_value;
    if (value == nullptr || value->kind == sql::Expression::Kind::kLiteral) return false;
    if (kind == TypeKind::kTimestamp) return value->name != "now";
    if (value->name == "unix_timestamp" && value->arguments.empty()) return false;
    return MayUseTimeZone(*value);
  }

  bool MayUseTimeZone(const sql::Expression& node) const {
    using Kind = sql::Expression::Kind;
    if (node.kind == Kind::kColumn) {
      for (const DefinedColumn& column : columns_) {
        if (catalog::AreNamesEqual(column.definition->name, node.name))
          return column.definition->type.kind == TypeKind::kTimestamp;
      }
      const std::optional<uint32_t> position = table_->FindColumn(node.name);
      return !position || table_->columns[*position].type.id == TypeId::kTimestamp ||
             CanHaveUtcOffset(table_->columns[*position].type);
    }
    if (node.kind == Kind::kOperator && node.op == sql::Operator::kIsNull &&
        node.arguments[0]->kind == Kind::kColumn) {
      return false;
    }
    return IsOneOf(node.name, {"convert_tz", "from_unixtime", "unix_timestamp"}) ||
           std::ranges::any_of(node.arguments, [&](const sql::ExpressionPointer& argument) {
             return MayUseTimeZone(*argument);
           });
  }

  // Returns whether existing rows get a default that may have one of the expression::Property bits.
  bool IsDefaultEvaluated(const DefinedColumn& column, unsigned properties) const {
    if (column.old_column != nullptr || column.default_value == nullptr ||
        column.default_value->kind == sql::Expression::Kind::kLiteral) {
      return false;
    }
    // The properties do not depend on the types of the other new columns.
    catalog::Table table = *table_;
    for (const DefinedColumn& other : columns_) {
      if (table.FindColumn(other.definition->name)) continue;
      table.columns.push_back({.name = other.definition->name, .type = DataType::Text()});
    }
    const StatusOr<expression::ExpressionPtr> value =
        ddl::BindStoredExpression(sql::FormatExpression(*column.default_value), table);
    return !value.ok() || (*value)->HasAny(properties);
  }

  // MySQL numbers rows in the order of its storage.
  Status CheckNumbering(const DefinedColumn& column) const {
    std::string condition = "TRUE";
    if (column.old_column != nullptr) {
      if (column.old_column->sequence_id != 0) return OkStatus();
      const bool keeps_zero = (statement_.sql_mode_flags & kNoAutoValueOnZero) != 0;
      condition = fmt::format("{0} IS NULL OR ({1} AND ABS({0}) < 1)",
                              sql::QuoteIdentifier(column.old_column->name), !keeps_zero);
    }
    return RefuseIfRowExists(
        condition,
        MakeUnsupportedError(fmt::format(
            "replicating the AUTO_INCREMENT values that existing rows get in column '{}'",
            column.definition->name)));
  }

  Status RefuseIfRowExists(std::string_view condition, const Status& error) const {
    TL_ASSIGN_OR_RETURN(const bool has_row, target_.has_row(*table_, condition));
    return has_row ? error : OkStatus();
  }

  const SourceStatement& statement_;
  const std::span<const std::string> tokens_;
  const SchemaChangeTarget& target_;
  catalog::TablePointer table_;            // Of ALTER TABLE.
  sql::CharacterSetOptions text_options_;  // Of the table or the database.
  std::vector<DefinedColumn> columns_;
  std::vector<DefinedColumn>
      new_defaults_;  // Of ALTER COLUMN; their definitions have no name or type.
  // Of generated columns, checks and indexes.
  std::vector<const sql::Expression*> expressions_;
};

}  // namespace

Status CheckSameEffect(const SourceStatement& statement, const sql::DdlStatement& change,
                       std::span<const std::string> tokens, const SchemaChangeTarget& target) {
  const EffectChecker checker(statement, change, tokens, target);
  TL_RETURN_IF_ERROR(checker.CheckSettings());
  return checker.CheckComputedValues();
}

}  // namespace twinleaf::binlog
