#include "sql/formatter.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <utility>

#include "sql/grammar/rules.h"
#include "types/collation.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::sql {
namespace {

// Only a stored function can have another name, which then needs quotes.
bool IsPlainFunctionName(std::string_view name) {
  return name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") ==
             std::string_view::npos &&
         name.find_first_of("0123456789") != 0;
}

using Kind = Expression::Kind;

// Indexed by Operator.
constexpr std::array<std::string_view, 30> kOperatorNames = {
    "-",   "~", "not", "is null", "is true", "is false", "+",   "-",   "*",    "/",
    "DIV", "%", "&",   "|",       "^",       "<<",       ">>",  "xor", "=",    "<=>",
    "<>",  "<", "<=",  ">",       ">=",      "regexp",   "and", "or",  "like", "between"};

std::string_view GetOperatorName(Operator op) { return kOperatorNames[static_cast<size_t>(op)]; }

std::string_view GetCastTypeName(const TypeName& type) {
  switch (type.kind) {
    case TypeName::Kind::kBigInt:
      return type.is_unsigned ? "unsigned" : "signed";
    case TypeName::Kind::kDecimal:
      return "decimal";
    case TypeName::Kind::kFloat:
      return "float";
    case TypeName::Kind::kDouble:
      return "double";
    case TypeName::Kind::kBinary:
      return "binary";
    case TypeName::Kind::kDate:
      return "date";
    case TypeName::Kind::kTime:
      return "time";
    case TypeName::Kind::kDateTime:
      return "datetime";
    case TypeName::Kind::kYear:
      return "year";
    case TypeName::Kind::kJson:
      return "json";
    case TypeName::Kind::kVarChar:
      return "char varying";
    default:
      return "char";
  }
}

// Marks text that is written as a quoted identifier.
struct Identifier {
  std::string_view name;
};

// The same for the name of a column or of a selected item.
struct ColumnName {
  std::string_view name;
};

// An item without an alias is named by its text, which MySQL need not accept as a view's alias.
// The name of every column of a table or view must pass, because its definition is elsewhere.
bool IsValidColumnName(std::string_view name) {
  constexpr size_t kMaxLength = 64;
  return !name.empty() && !name.ends_with(' ') && CountCharacters(name) <= kMaxLength &&
         name.find('\0') == std::string_view::npos;
}

class Formatter {
 public:
  explicit Formatter(const FormatOptions& options) : options_(options) {}

  template <typename... Parts>
  void Write(const Parts&... parts) {
    (WritePart(parts), ...);
  }

  std::string TakeOutput() { return std::move(output_); }

 private:
  void WritePart(std::string_view text) { output_ += text; }
  void WritePart(const Identifier& identifier) { output_ += QuoteIdentifier(identifier.name); }

  void WritePart(const ColumnName& column) {
    if (!options_.is_portable || IsValidColumnName(column.name))
      return Write(Identifier{column.name});
    // A counter could repeat a replacement that the query has from an earlier dump.
    const std::string name = ConvertCase(column.name, LetterCase::kLower, kDefaultCollation);
    Write(Identifier{fmt::format("Name_exp_{:016x}", XXH3_64bits(name.data(), name.size()))});
  }

  template <typename Node>
  void WritePart(const std::shared_ptr<const Node>& node) {
    WritePart(*node);
  }

  template <typename Element>
  void WritePart(const std::vector<Element>& list) {
    WriteList(list, ",");
  }

  template <typename Element>
  void WriteList(const std::vector<Element>& list, std::string_view separator, size_t first = 0) {
    for (size_t i = first; i < list.size(); ++i) Write(i == first ? "" : separator, list[i]);
  }

  void WriteNameList(const std::vector<std::string>& names) {
    for (size_t i = 0; i < names.size(); ++i) Write(i == 0 ? "" : ",", ColumnName{names[i]});
  }

  void WriteOptionalColumns(const std::vector<std::string>& names) {
    if (names.empty()) return;
    Write(" (");
    WriteNameList(names);
    Write(")");
  }

  void WriteQualifier(std::string_view name) {
    if (!name.empty()) Write(Identifier{name}, ".");
  }

  void WriteLiteral(const Expression& node) {
    switch (node.literal_kind) {
      case LiteralKind::kNull:
        return Write("NULL");
      case LiteralKind::kBoolean:
        return Write(node.text == "1" ? "true" : "false");
      case LiteralKind::kString: {
        const std::string_view name = node.name.empty() ? options_.default_introducer : node.name;
        if (name.empty()) return Write(QuoteString(node.text));
        const std::string literal = FormatStringLiteral(node.text);
        return Write("_", name, literal.starts_with('\'') ? "" : " ", literal);
      }
      case LiteralKind::kBinaryString:
        return Write("_binary X'", absl::BytesToHexString(node.text), "'");
      case LiteralKind::kHexadecimal:
        if (!node.name.empty()) Write("_", node.name, " ");
        return Write("X'", absl::BytesToHexString(node.text), "'");
      case LiteralKind::kDate:
        return Write("DATE", QuoteString(node.text));
      case LiteralKind::kTime:
        return Write("TIME", QuoteString(node.text));
      case LiteralKind::kTimestamp:
        return Write("TIMESTAMP", QuoteString(node.text));
      default:
        return Write(node.text);
    }
  }

  void WriteOperator(const Expression& node) {
    const ExpressionList& arguments = node.arguments;
    if (node.op == Operator::kNegate || node.op == Operator::kBitNot) {
      return Write(GetOperatorName(node.op), "(", arguments[0], ")");
    }
    Write("(");
    if (node.op == Operator::kNot) {
      Write("not ", arguments[0]);
    } else if (node.op == Operator::kIn) {
      Write(arguments[0], " in (");
      WriteList(arguments, ",", 1);
      Write(")");
    } else if (arguments.size() == 1) {
      Write(arguments[0], " ", GetOperatorName(node.op));
    } else if (node.op == Operator::kBetween || node.op == Operator::kLike) {
      Write(arguments[0], " ", GetOperatorName(node.op), " ");
      WriteList(arguments, node.op == Operator::kLike ? " escape " : " and ", 1);
    } else {
      WriteList(arguments, fmt::format(" {} ", GetOperatorName(node.op)));
    }
    Write(")");
  }

  void WriteArguments(const Expression& node) {
    const ExpressionList& arguments = node.arguments;
    if (node.name == "date_add" || node.name == "date_sub") {
      Write(arguments[0], ",interval ", arguments[1], " ", node.text);
    } else if (node.name == "extract") {
      Write(node.text, " from ", arguments);
    } else if (node.name == "timestampdiff") {
      Write(node.text, ",", arguments);
    } else if (node.name == "trim" && arguments.size() == 2) {
      Write("both ", arguments[1], " from ", arguments[0]);
    } else if (node.name == "count" && arguments.empty()) {
      Write("*");
    } else {
      Write(node.is_distinct ? "distinct " : "", arguments);
      if (!node.order_by.empty()) Write(" order by ", node.order_by);
      if (node.name == "group_concat") Write(" separator ", QuoteString(node.text));
    }
  }

  // Returns false unless `node` is a call that MySQL knows only by a syntax of its own.
  bool TryWriteSpecialCall(const Expression& node) {
    const ExpressionList& arguments = node.arguments;
    if (!options_.is_portable || arguments.size() != 2) return false;
    if (node.name == "ltrim" || node.name == "rtrim") {
      Write(node.name == "ltrim" ? "trim(leading " : "trim(trailing ", arguments[1], " from ",
            arguments[0], ")");
    } else if (node.name == "member_of") {
      Write("(", arguments[0], " member of (", arguments[1], "))");
    } else {
      return false;
    }
    return true;
  }

  void WriteCast(const Expression& node) {
    const Expression& value = *node.arguments[0];
    const bool has_time_zone = options_.is_portable && value.kind == Kind::kFunction &&
                               value.name == "at_time_zone" && value.arguments.size() == 2 &&
                               value.arguments[1]->kind == Kind::kLiteral;
    if (!has_time_zone) return Write("cast(", value, " as ", node.type, ")");
    Write("cast(", value.arguments[0], " at time zone ", QuoteString(value.arguments[1]->text),
          " as ", node.type, ")");
  }

  void WriteMatch(const Expression& node) {
    Write("(match (", ExpressionList(node.arguments.begin(), node.arguments.end() - 1),
          ") against ((", node.arguments.back(), node.text.empty() ? ")))" : ") in boolean mode))");
  }

  void WriteCase(const Expression& node) {
    size_t index = 0;
    Write("(case");
    if (node.has_operand) Write(" ", node.arguments[index++]);
    for (; index + 1 < node.arguments.size(); index += 2) {
      Write(" when ", node.arguments[index], " then ", node.arguments[index + 1]);
    }
    Write(" else ", node.arguments.back(), " end)");
  }

  void WriteTypeLength(const TypeName& type) {
    if (type.scale.has_value()) {
      Write(fmt::format("({},{})", *type.length, *type.scale));
    } else if (type.length.has_value()) {
      Write(fmt::format("({})", *type.length));
    }
  }

  void WritePart(const TypeName& type) {
    Write(GetCastTypeName(type));
    WriteTypeLength(type);
    if (!type.character_set.empty()) Write(" charset ", Identifier{type.character_set});
    if (!type.collation.empty()) Write(" binary");
  }

  void WritePart(const Expression& node) {
    switch (node.kind) {
      case Kind::kLiteral:
        return WriteLiteral(node);
      case Kind::kParameter:
        return Write("?");
      case Kind::kColumn:
        if (options_.rename_column) return Write(Identifier{options_.rename_column(node.name)});
        [[fallthrough]];
      case Kind::kStar:
        WriteDatabase(node.database);
        WriteQualifier(node.table);
        return node.kind == Kind::kStar ? Write("*") : Write(ColumnName{node.name});
      case Kind::kDefault:
        return node.arguments.empty() ? Write("default") : Write("default(", node.arguments, ")");
      case Kind::kInsertedValue:
        return Write("values(", node.arguments, ")");
      case Kind::kUserVariable:
        return Write("@", Identifier{node.name});
      case Kind::kAssignVariable:
        return Write("(@", Identifier{node.name}, " := ", node.arguments, ")");
      case Kind::kSystemVariable:
        if (node.scope == VariableScope::kDefault) return Write("@@", Identifier{node.name});
        return Write(node.scope == VariableScope::kGlobal ? "@@global." : "@@session.",
                     Identifier{node.name});
      case Kind::kOperator:
        return WriteOperator(node);
      case Kind::kFunction:
        if (!node.database.empty() || !IsPlainFunctionName(node.name)) {
          WriteDatabase(node.database);
          return Write(Identifier{node.name}, "(", node.arguments, ")");
        }
        if (node.name == "match" && node.arguments.size() > 1) return WriteMatch(node);
        if (TryWriteSpecialCall(node)) return;
        Write(node.name, "(");
        WriteArguments(node);
        Write(")");
        if (node.window != nullptr) Write(" over ", node.window);
        return;
      case Kind::kCase:
        return WriteCase(node);
      case Kind::kCast:
        return WriteCast(node);
      case Kind::kCollate:
        return Write("((", node.arguments, ") collate ", Identifier{node.name}, ")");
      case Kind::kRow:
        return Write("(", node.arguments, ")");
      case Kind::kSubquery:
        return Write("(", node.query, ")");
      case Kind::kExists:
        return Write("exists(", node.query, ")");
      case Kind::kQuantified:
        return Write("(", node.arguments, " ", GetOperatorName(node.op),
                     node.is_all ? " all (" : " any (", node.query, "))");
    }
  }

  void WritePart(const OrderItem& item) {
    Write(item.expression, item.is_descending ? " desc" : "");
  }

  void WritePart(const FrameBound& bound) {
    constexpr std::array kNames = {"unbounded preceding", " preceding", "current row", " following",
                                   "unbounded following"};
    if (!bound.unit.empty()) {
      Write("interval ", bound.offset, " ", bound.unit);
    } else if (bound.offset != nullptr) {
      Write(bound.offset);
    }
    Write(kNames[static_cast<size_t>(bound.kind)]);
  }

  void WritePart(const WindowSpecification& window) {
    Write("(");
    if (!window.base_name.empty()) Write(Identifier{window.base_name}, " ");
    if (!window.partition_by.empty()) Write("partition by ", window.partition_by, " ");
    if (!window.order_by.empty()) Write("order by ", window.order_by, " ");
    if (window.frame.has_value()) {
      Write(window.frame->is_range ? "range" : "rows", " between ", window.frame->start, " and ",
            window.frame->end);
    }
    Write(")");
  }

  void WritePart(const NamedWindow& window) {
    Write(Identifier{window.name}, " as ", window.specification);
  }

  // Index hints do not change results, and are dropped.
  void WriteColumnType(const TypeName& type) {
    Write(GetColumnTypeName(type.kind));
    WriteTypeLength(type);
    for (size_t i = 0; i < type.members.size(); ++i) {
      Write(i == 0 ? "(" : ",", MakeString(type.members[i]),
            i + 1 == type.members.size() ? ")" : "");
    }
    if (type.is_unsigned) Write(" unsigned");
    if (!type.character_set.empty()) Write(" character set ", Identifier{type.character_set});
    if (!type.collation.empty()) Write(" collate ", Identifier{type.collation});
  }

  static Expression MakeString(const std::string& text) {
    return {.literal_kind = LiteralKind::kString, .text = text};
  }

  void WriteRowPath(const JsonTableColumn& rows) {
    Write(MakeString(*rows.path), " columns (", rows.columns, ")");
  }

  void WriteResponse(const JsonTableColumn::Response& response, std::string_view condition) {
    if (response.is_error) Write(" error", condition);
    if (response.default_text) Write(" default ", MakeString(*response.default_text), condition);
  }

  void WritePart(const JsonTableColumn& column) {
    if (!column.columns.empty()) {
      Write("nested path ");
      return WriteRowPath(column);
    }
    Write(ColumnName{column.name}, " ");
    if (!column.path) return Write("for ordinality");
    WriteColumnType(column.type);
    Write(column.is_exists ? " exists path " : " path ", MakeString(*column.path));
    WriteResponse(column.on_empty, " on empty");
    WriteResponse(column.on_error, " on error");
  }

  void WritePart(const TableReference& table) {
    if (table.kind == TableReference::Kind::kJoin) {
      constexpr std::array kNames = {" join ", " left join ", " right join "};
      Write("(", table.left, table.is_natural ? " natural" : "",
            kNames[static_cast<size_t>(table.join_kind)], table.right);
      if (table.condition != nullptr) Write(" on(", table.condition, ")");
      if (!table.columns.empty()) Write(" using");
      WriteOptionalColumns(table.columns);
      return Write(")");
    }
    if (table.kind == TableReference::Kind::kDerived) {
      Write(table.is_lateral ? "lateral (" : "(", table.query, ")");
    } else if (table.kind == TableReference::Kind::kJsonTable) {
      Write("json_table(", table.document, ", ");
      WriteRowPath(*table.json_table);
      Write(")");
    } else {
      WriteDatabase(table.table.database);
      Write(Identifier{table.table.name});
    }
    if (!table.alias.empty()) Write(" ", Identifier{table.alias});
    WriteOptionalColumns(table.columns);
  }

  void WritePart(const SelectItem& item) {
    Write(item.expression);
    if (item.expression->kind != Kind::kStar) Write(" AS ", ColumnName{item.name});
  }

  void WritePart(const Select& select) {
    Write(select.is_distinct ? "select distinct " : "select ", select.items);
    if (select.from != nullptr) Write(" from ", select.from);
    if (select.where != nullptr) Write(" where ", select.where);
    if (!select.group_by.empty()) Write(" group by ", select.group_by);
    if (select.with_rollup) Write(" with rollup");
    if (select.having != nullptr) Write(" having ", select.having);
    if (!select.windows.empty()) Write(" window ", select.windows);
  }

  void WritePart(const SetOperation& operation) {
    constexpr std::array kNames = {" union ", " intersect ", " except "};
    for (size_t i = 0; i < operation.operands.size(); ++i) {
      if (i > 0) Write(kNames[static_cast<size_t>(operation.kind)], operation.is_all ? "all " : "");
      Write("(", operation.operands[i], ")");
    }
  }

  void WritePart(const CommonTable& table) {
    Write(Identifier{table.name});
    WriteOptionalColumns(table.columns);
    Write(" as (", table.query, ")");
  }

  void WritePart(const LockingClause& locking) {
    if (locking.mode == LockingClause::Mode::kNone) return;
    Write(locking.mode == LockingClause::Mode::kShare ? " for share" : " for update");
    for (size_t i = 0; i < locking.tables.size(); ++i)
      Write(i == 0 ? " of " : ",", Identifier{locking.tables[i]});
    constexpr std::array kNames = {"", " nowait", " skip locked"};
    Write(kNames[static_cast<size_t>(locking.wait)]);
  }

  void WritePart(const Query& query) {
    if (!query.with.tables.empty()) {
      Write(query.with.is_recursive ? "with recursive " : "with ", query.with.tables, " ");
    }
    const bool is_nested = std::holds_alternative<QueryPointer>(query.body);
    std::visit([&](const auto& body) { Write(is_nested ? "(" : "", body, is_nested ? ")" : ""); },
               query.body);
    if (!query.order_by.empty()) Write(" order by ", query.order_by);
    if (query.limit.count != nullptr) Write(" limit ", query.limit.count);
    if (query.limit.offset != nullptr) Write(" offset ", query.limit.offset);
    Write(query.locking);
  }

  void WriteDatabase(const std::string& name) {
    WriteQualifier(options_.rename_database && !name.empty() ? options_.rename_database(name)
                                                             : name);
  }

  const FormatOptions& options_;
  std::string output_;
};

}  // namespace

std::string FormatExpression(const Expression& expression, const FormatOptions& options) {
  Formatter formatter(options);
  formatter.Write(expression);
  return formatter.TakeOutput();
}

std::string FormatQuery(const Query& query, const FormatOptions& options) {
  Formatter formatter(options);
  formatter.Write(query);
  return formatter.TakeOutput();
}

}  // namespace twinleaf::sql
