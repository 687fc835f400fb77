// Function calls, their special argument syntax, and windows.

#include <utility>

#include "sql/grammar/program_scope.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

// Returns the function that a keyword calls with or without parentheses, or an empty name.
std::string AcceptKeywordFunction(TokenStream& tokens) {
  if (tokens.AcceptAny({"CURRENT_TIMESTAMP", "LOCALTIME", "LOCALTIMESTAMP"})) return "now";
  if (tokens.Accept("CURRENT_DATE")) return "curdate";
  if (tokens.Accept("CURRENT_TIME")) return "curtime";
  if (tokens.IsAny({"CURRENT_USER", "UTC_DATE", "UTC_TIME", "UTC_TIMESTAMP"})) {
    return tokens.ReadLowerCaseName();
  }
  return {};
}

bool IsFunctionName(const TokenStream& tokens) {
  return tokens.IsIdentifier() ||
         tokens.IsAny({"CHAR",        "CONVERT",    "CUME_DIST",    "DATABASE", "DENSE_RANK",
                       "FIRST_VALUE", "GROUPING",   "IF",           "INSERT",   "INTERVAL",
                       "LAG",         "LAST_VALUE", "LEAD",         "LEFT",     "MOD",
                       "NTH_VALUE",   "NTILE",      "PERCENT_RANK", "RANK",     "REPEAT",
                       "REPLACE",     "RIGHT",      "ROW_NUMBER",   "SCHEMA"});
}

bool IsAggregateName(std::string_view name) {
  return name == "count" || name == "sum" || name == "avg" || name == "min" || name == "max" ||
         name == "group_concat";
}

void ReadCastArguments(TokenStream& tokens, Expression& node) {
  node.arguments = {ReadExpression(tokens)};
  if (node.name == "cast" && tokens.Accept("AT TIME ZONE")) {
    tokens.Accept("INTERVAL");
    node.arguments = {FinishNode(tokens, {.kind = Expression::Kind::kFunction,
                                          .name = "at_time_zone",
                                          .arguments = {node.arguments[0], ReadPrimary(tokens)}})};
    if (!tokens.Is("AS DATETIME")) tokens.FailSyntax();
  }
  TypeName type{.kind = TypeName::Kind::kChar};
  if (node.name == "convert" && tokens.Accept("USING")) {
    type.character_set = tokens.ReadLowerCaseName();
  } else {
    tokens.Expect(node.name == "cast" ? "AS" : ",");
    type = ReadCastType(tokens);
  }
  node.kind = Expression::Kind::kCast;
  node.name.clear();
  node.type = std::make_shared<const TypeName>(std::move(type));
}

void ReadTrimArguments(TokenStream& tokens, Expression& node) {
  if (tokens.Is("LEADING")) node.name = "ltrim";
  if (tokens.Is("TRAILING")) node.name = "rtrim";
  const bool has_side = tokens.AcceptAny({"BOTH", "LEADING", "TRAILING"});
  if (!has_side || !tokens.Is("FROM")) node.arguments.push_back(ReadExpression(tokens));
  if (has_side || tokens.Is("FROM")) {
    tokens.Expect("FROM");
    node.arguments.insert(node.arguments.begin(), ReadExpression(tokens));
  }
}

void ReadDateArithmeticArguments(TokenStream& tokens, Expression& node) {
  node.arguments.push_back(ReadExpression(tokens));
  tokens.Expect(",");
  const bool has_unit = node.name.starts_with("date_") || tokens.Is("INTERVAL");
  if (has_unit) tokens.Expect("INTERVAL");
  node.arguments.push_back(ReadExpression(tokens));
  node.text = has_unit ? ReadIntervalUnit(tokens) : "day";
  node.name = node.name == "date_add" || node.name == "adddate" ? "date_add" : "date_sub";
}

void ReadTimestampArithmeticArguments(TokenStream& tokens, Expression& node) {
  node.text = ReadIntervalUnit(tokens);
  for (int i = 0; i < 2; ++i) {
    tokens.Expect(",");
    node.arguments.push_back(ReadExpression(tokens));
  }
  if (node.name == "timestampadd") {
    node.name = "date_add";
    std::swap(node.arguments[0], node.arguments[1]);
  }
}

void ReadAggregateArguments(TokenStream& tokens, Expression& node) {
  node.is_distinct = tokens.Accept("DISTINCT");
  if (!node.is_distinct) tokens.Accept("ALL");
  if (node.name == "count" && !node.is_distinct && tokens.Accept("*")) return;
  node.arguments = ReadList(tokens, ReadExpression);
  if (node.name == "group_concat") {
    node.order_by = ReadOrderBy(tokens);
    node.text = tokens.Accept("SEPARATOR") ? tokens.ReadString() : ",";
  }
}

void ReadArguments(TokenStream& tokens, Expression& node) {
  const std::string& name = node.name;
  if (name == "cast" || name == "convert") {
    ReadCastArguments(tokens, node);
  } else if (name == "trim") {
    ReadTrimArguments(tokens, node);
  } else if (name == "date_add" || name == "date_sub" || name == "adddate" || name == "subdate") {
    ReadDateArithmeticArguments(tokens, node);
  } else if (name == "timestampadd" || name == "timestampdiff") {
    ReadTimestampArithmeticArguments(tokens, node);
  } else if (IsAggregateName(name)) {
    ReadAggregateArguments(tokens, node);
  } else if (name == "extract") {
    node.text = ReadIntervalUnit(tokens);
    tokens.Expect("FROM");
    node.arguments = {ReadExpression(tokens)};
  } else if (name == "get_format") {
    tokens.FailUnsupported("the function get_format()");
  } else if (name == "position") {
    node.name = "locate";
    node.arguments = {ReadOperand(tokens, Precedence::kBitOr)};
    tokens.Expect("IN");
    node.arguments.push_back(ReadExpression(tokens));
  } else if (!tokens.Is(")")) {
    node.arguments = ReadList(tokens, ReadExpression);
    if ((name == "substring" || name == "substr" || name == "mid") && tokens.Accept("FROM")) {
      node.arguments.push_back(ReadExpression(tokens));
      if (tokens.Accept("FOR")) node.arguments.push_back(ReadExpression(tokens));
    }
    tokens.RefuseAny({"RETURNING", "AS", "DEFAULT", "NULL ON", "ERROR ON"}, name + "() with ");
  }
}

FrameBound ReadFrameBound(TokenStream& tokens) {
  if (tokens.Accept("UNBOUNDED PRECEDING")) return {FrameBound::Kind::kUnboundedPreceding};
  if (tokens.Accept("UNBOUNDED FOLLOWING")) return {FrameBound::Kind::kUnboundedFollowing};
  if (tokens.Accept("CURRENT ROW")) return {FrameBound::Kind::kCurrentRow};
  const bool is_interval = tokens.Accept("INTERVAL");
  FrameBound bound{FrameBound::Kind::kPreceding, ReadOperand(tokens, Precedence::kUnary)};
  if (is_interval) bound.unit = ReadIntervalUnit(tokens);
  if (tokens.Accept("PRECEDING")) return bound;
  tokens.Expect("FOLLOWING");
  bound.kind = FrameBound::Kind::kFollowing;
  return bound;
}

void ReadOver(TokenStream& tokens, Expression& node) {
  tokens.RefuseAny({"IGNORE NULLS", "FROM LAST OVER"});
  if (node.name == "nth_value") tokens.Accept("FROM FIRST");
  tokens.Accept("RESPECT NULLS");
  if (!tokens.Accept("OVER")) return;
  node.window = std::make_shared<const WindowSpecification>(
      tokens.Is("(") ? ReadWindowSpecification(tokens)
                     : WindowSpecification{.base_name = tokens.ReadIdentifier()});
}

// Starts after MATCH.
ExpressionPointer ReadMatch(TokenStream& tokens) {
  Expression node{.kind = Expression::Kind::kFunction, .name = "match"};
  const bool is_parenthesized = tokens.Accept("(");
  node.arguments = ReadList(tokens, ReadColumn);
  if (is_parenthesized) tokens.Expect(")");
  tokens.Expect("AGAINST (");
  node.arguments.push_back(ReadOperand(tokens, Precedence::kBitOr));
  if (tokens.Accept("IN BOOLEAN MODE")) {
    node.text = "boolean";
  } else {
    tokens.Accept("IN NATURAL LANGUAGE MODE");
    tokens.RefuseAny({"WITH QUERY EXPANSION"}, "full-text search ");
  }
  tokens.Expect(")");
  return FinishNode(tokens, std::move(node));
}

// Only a stored function has a database.
ExpressionPointer ReadQualifiedCall(TokenStream& tokens) {
  Expression node{.kind = Expression::Kind::kFunction, .database = tokens.ReadIdentifier()};
  tokens.Expect(".");
  node.name = tokens.ReadLowerCaseName();
  if (!tokens.Accept("( )")) node.arguments = ReadParenthesizedList(tokens, ReadExpression);
  if (tokens.scope() != nullptr) {
    tokens.scope()->program().function_names.insert({node.database, node.name});
  }
  return FinishNode(tokens, std::move(node));
}

}  // namespace

ExpressionPointer AcceptFunctionCall(TokenStream& tokens) {
  if (tokens.Accept("MATCH")) return ReadMatch(tokens);
  if (tokens.Is(".", 1) && tokens.Is("(", 3)) return ReadQualifiedCall(tokens);
  Expression node{.kind = Expression::Kind::kFunction, .name = AcceptKeywordFunction(tokens)};
  if (node.name.empty()) {
    if (!tokens.Is("(", 1) || !IsFunctionName(tokens)) return nullptr;
    node.name = tokens.ReadLowerCaseName();
    if (tokens.scope() != nullptr) tokens.scope()->program().function_names.insert({"", node.name});
  }
  if (!tokens.Accept("(")) return FinishNode(tokens, std::move(node));
  ReadArguments(tokens, node);
  if (node.name == "json_search" && node.arguments.size() == 3 &&
      tokens.dialect().no_backslash_escapes) {
    node.arguments.push_back(MakeLiteral(LiteralKind::kString));
  }
  if (node.name == "char" && tokens.Accept("USING")) {
    TypeName type{.kind = TypeName::Kind::kChar, .character_set = tokens.ReadLowerCaseName()};
    tokens.Expect(")");
    return MakeCast(tokens, FinishNode(tokens, std::move(node)), std::move(type));
  }
  tokens.Expect(")");
  if (node.kind == Expression::Kind::kFunction &&
      (node.text.empty() || IsAggregateName(node.name))) {
    ReadOver(tokens, node);
  }
  return FinishNode(tokens, std::move(node));
}

std::string ReadIntervalUnit(TokenStream& tokens) {
  if (tokens.IsAny({"SQL_TSI_SECOND", "SQL_TSI_MINUTE", "SQL_TSI_HOUR", "SQL_TSI_DAY",
                    "SQL_TSI_WEEK", "SQL_TSI_MONTH", "SQL_TSI_QUARTER", "SQL_TSI_YEAR"})) {
    return tokens.ReadLowerCaseName().substr(std::string_view("sql_tsi_").size());
  }
  if (!tokens.IsAny({"MICROSECOND",
                     "SECOND",
                     "MINUTE",
                     "HOUR",
                     "DAY",
                     "WEEK",
                     "MONTH",
                     "QUARTER",
                     "YEAR",
                     "SECOND_MICROSECOND",
                     "MINUTE_MICROSECOND",
                     "MINUTE_SECOND",
                     "HOUR_MICROSECOND",
                     "HOUR_SECOND",
                     "HOUR_MINUTE",
                     "DAY_MICROSECOND",
                     "DAY_SECOND",
                     "DAY_MINUTE",
                     "DAY_HOUR",
                     "YEAR_MONTH"})) {
    tokens.FailSyntax();
  }
  return tokens.ReadLowerCaseName();
}

WindowSpecification ReadWindowSpecification(TokenStream& tokens) {
  WindowSpecification window;
  tokens.Expect("(");
  if (tokens.IsIdentifier()) window.base_name = tokens.ReadIdentifier();
  if (tokens.Accept("PARTITION BY")) window.partition_by = ReadList(tokens, ReadExpression);
  window.order_by = ReadOrderBy(tokens);
  tokens.RefuseAny({"GROUPS"}, "a window frame with ");
  if (tokens.IsAny({"ROWS", "RANGE"})) {
    WindowFrame& frame = window.frame.emplace();
    frame.is_range = tokens.Is("RANGE");
    tokens.Advance();
    const bool has_end = tokens.Accept("BETWEEN");
    frame.start = ReadFrameBound(tokens);
    if (has_end) {
      tokens.Expect("AND");
      frame.end = ReadFrameBound(tokens);
    }
    tokens.RefuseAny({"EXCLUDE"}, "a window frame with ");
  }
  tokens.Expect(")");
  return window;
}

}  // namespace twinleaf::sql
