// Literals, names, variables and the other operands that need no precedence.

#include <absl/strings/ascii.h>

#include <utility>

#include "base/errors.h"
#include "sql/grammar/program_scope.h"
#include "sql/grammar/rules.h"
#include "types/collation.h"

namespace twinleaf::sql {
namespace {

using Kind = Expression::Kind;

std::string ReadAdjacentStrings(TokenStream& tokens) {
  std::string bytes = tokens.ReadString();
  while (tokens.Peek().kind == TokenKind::kString) bytes += tokens.ReadDecoded();
  return bytes;
}

// Reads a string after a word that gives its type or character set. Returns null for other words.
ExpressionPointer AcceptPrefixedString(TokenStream& tokens) {
  const Token& value = tokens.Peek(1);
  if (value.kind != TokenKind::kString && value.kind != TokenKind::kHexadecimal) return nullptr;
  if (tokens.Accept("_BINARY")) {
    if (ExpressionPointer parameter = tokens.AcceptParameter()) return parameter;
    return MakeLiteral(LiteralKind::kBinaryString, ReadAdjacentStrings(tokens));
  }
  if (tokens.Accept("DATE")) return MakeLiteral(LiteralKind::kDate, tokens.ReadString());
  if (tokens.Accept("TIME")) return MakeLiteral(LiteralKind::kTime, tokens.ReadString());
  if (tokens.Accept("TIMESTAMP")) return MakeLiteral(LiteralKind::kTimestamp, tokens.ReadString());
  tokens.RefuseAny({"_UCS2", "_UTF16", "_UTF32", "_GBK", "_CP1251", "_SJIS"}, "the introducer ");
  Expression literal{.literal_kind = LiteralKind::kString};
  if (tokens.IsAny({"_UTF8MB4", "_UTF8MB3", "_UTF8", "_ASCII", "_LATIN1"})) {
    // On a latin1 connection, only quoted text has been decoded.
    if (value.kind == TokenKind::kHexadecimal && tokens.IsAny({"_LATIN1"}))
      literal.literal_kind = LiteralKind::kHexadecimal;
    literal.name = tokens.ReadLowerCaseName().substr(1);
  } else if (value.text.data() != tokens.Peek().text.data() + 1 || !tokens.Accept("N")) {
    return nullptr;
  }
  literal.text = ReadAdjacentStrings(tokens);
  return FinishNode(tokens, std::move(literal));
}

// Starts after the brace of {d '2024-01-01'} or {fn NOW()}.
ExpressionPointer ReadOdbcEscape(TokenStream& tokens) {
  const std::string name = tokens.ReadLowerCaseName();
  ExpressionPointer value;
  if ((name == "d" || name == "t" || name == "ts") && tokens.Peek().kind == TokenKind::kString) {
    value = MakeLiteral(name == "d"   ? LiteralKind::kDate
                        : name == "t" ? LiteralKind::kTime
                                      : LiteralKind::kTimestamp,
                        tokens.ReadString());
  } else {
    value = ReadExpression(tokens);
  }
  tokens.Expect("}");
  return value;
}

// Starts after CASE.
ExpressionPointer ReadCase(TokenStream& tokens) {
  Expression node{.kind = Kind::kCase, .has_operand = !tokens.Is("WHEN")};
  if (node.has_operand) node.arguments.push_back(ReadExpression(tokens));
  tokens.Expect("WHEN");
  do {
    node.arguments.push_back(ReadExpression(tokens));
    tokens.Expect("THEN");
    node.arguments.push_back(ReadExpression(tokens));
  } while (tokens.Accept("WHEN"));
  node.has_else = tokens.Accept("ELSE");
  node.arguments.push_back(node.has_else ? ReadExpression(tokens)
                                         : MakeLiteral(LiteralKind::kNull));
  tokens.Expect("END");
  return FinishNode(tokens, std::move(node));
}

ExpressionPointer ReadRowOrParenthesized(TokenStream& tokens) {
  ExpressionList elements = ReadParenthesizedList(tokens, ReadExpression);
  if (elements.size() == 1) return elements.front();
  return FinishNode(tokens, {.kind = Kind::kRow, .arguments = std::move(elements)});
}

ExpressionPointer ReadVariable(TokenStream& tokens) {
  Expression node{.kind =
                      tokens.Advance().text == "@" ? Kind::kUserVariable : Kind::kSystemVariable};
  if (node.kind == Kind::kSystemVariable) node.scope = ReadVariablePrefix(tokens);
  node.name = ReadVariableName(tokens);
  if (node.kind == Kind::kUserVariable && tokens.Accept(":=")) {
    node.kind = Kind::kAssignVariable;
    node.arguments = {ReadExpression(tokens)};
  }
  return FinishNode(tokens, std::move(node));
}

ExpressionPointer ReadColumnWithPath(TokenStream& tokens) {
  ExpressionPointer node = AcceptProgramVariable(tokens);
  if (node == nullptr) node = ReadColumn(tokens);
  if (!tokens.IsAny({"->", "->>"})) return node;
  const bool unquotes = tokens.Advance().text == "->>";
  node = MakeCall(tokens, "json_extract",
                  {node, MakeLiteral(LiteralKind::kString, tokens.ReadString())});
  return unquotes ? MakeCall(tokens, "json_unquote", {node}) : node;
}

// Returns whether INTERVAL is followed by an argument list, as in INTERVAL(n, 1, 10).
bool IsIntervalFunction(const TokenStream& tokens) {
  if (!tokens.Is("INTERVAL (")) return false;
  const size_t end = tokens.SkipParentheses(1);
  for (size_t distance = 2; distance < end;) {
    if (tokens.Is(",", distance)) return true;
    distance = tokens.Is("(", distance) ? tokens.SkipParentheses(distance) : distance + 1;
  }
  return false;
}

ExpressionPointer ReadWordOperand(TokenStream& tokens) {
  if (tokens.Accept("NULL")) return MakeLiteral(LiteralKind::kNull);
  if (tokens.Accept("TRUE")) return MakeLiteral(LiteralKind::kBoolean, "1");
  if (tokens.Accept("FALSE")) return MakeLiteral(LiteralKind::kBoolean, "0");
  if (tokens.Accept("CASE")) return ReadCase(tokens);
  if (tokens.Accept("EXISTS")) return ReadSubquery(tokens, {.kind = Kind::kExists});
  if (tokens.Accept("ROW")) return ReadRowOrParenthesized(tokens);
  if (tokens.IsAny({"DEFAULT (", "VALUES ("})) {
    const Kind kind = tokens.Is("DEFAULT") ? Kind::kDefault : Kind::kInsertedValue;
    tokens.Advance();
    return FinishNode(tokens, {.kind = kind, .arguments = {ReadParenthesized(tokens, ReadColumn)}});
  }
  if (!IsIntervalFunction(tokens) && tokens.Accept("INTERVAL")) {
    ExpressionPointer amount = ReadExpression(tokens);
    std::string unit = ReadIntervalUnit(tokens);
    tokens.Expect("+");
    return MakeCall(tokens, "date_add",
                    {ReadOperand(tokens, Precedence::kMultiplicative), std::move(amount)},
                    std::move(unit));
  }
  if (ExpressionPointer literal = AcceptPrefixedString(tokens)) return literal;
  if (ExpressionPointer call = AcceptFunctionCall(tokens)) return call;
  return ReadColumnWithPath(tokens);
}

}  // namespace

ExpressionPointer ReadPrimary(TokenStream& tokens) {
  if (ExpressionPointer parameter = tokens.AcceptParameter()) return parameter;
  switch (tokens.Peek().kind) {
    case TokenKind::kInteger: {
      uint64_t value = 0;
      const std::string_view digits = tokens.Advance().text;
      return MakeLiteral(ClassifyInteger(digits, &value), std::string(digits));
    }
    case TokenKind::kDecimal:
      return MakeLiteral(LiteralKind::kDecimal, std::string(tokens.Advance().text));
    case TokenKind::kDouble:
      return MakeLiteral(LiteralKind::kDouble, std::string(tokens.Advance().text));
    case TokenKind::kString:
      return MakeLiteral(LiteralKind::kString, ReadAdjacentStrings(tokens));
    case TokenKind::kHexadecimal:
    case TokenKind::kBits:
      return MakeLiteral(LiteralKind::kHexadecimal, tokens.ReadDecoded());
    case TokenKind::kWord:
      return ReadWordOperand(tokens);
    default:
      break;
  }
  if (tokens.Is("(")) {
    return IsQueryAt(tokens, 1) ? ReadSubquery(tokens, {.kind = Kind::kSubquery})
                                : ReadRowOrParenthesized(tokens);
  }
  if (tokens.IsAny({"@", "@@"})) return ReadVariable(tokens);
  if (tokens.Accept("{")) return ReadOdbcEscape(tokens);
  if (ExpressionPointer call = AcceptFunctionCall(tokens)) return call;
  return ReadColumnWithPath(tokens);
}

ExpressionPointer ReadColumn(TokenStream& tokens) {
  Expression node{.kind = Kind::kColumn, .name = tokens.ReadIdentifier()};
  for (int i = 0; i < 2 && tokens.Accept("."); ++i) {
    node.database = std::exchange(node.table, std::exchange(node.name, tokens.ReadIdentifier()));
  }
  return FinishNode(tokens, std::move(node));
}

std::string ReadVariableName(TokenStream& tokens) {
  if (tokens.Peek().kind == TokenKind::kInteger) return std::string(tokens.Advance().text);
  std::string name = tokens.ReadLowerCaseName();
  while (tokens.Accept(".")) name += "." + tokens.ReadLowerCaseName();
  return ConvertCase(name, LetterCase::kLower, kDefaultCollation);
}

ExpressionPointer AcceptProgramVariable(TokenStream& tokens) {
  if (tokens.scope() == nullptr || !tokens.IsIdentifier() || tokens.Is(".", 1)) return nullptr;
  ExpressionPointer variable = tokens.scope()->MakeOperand(tokens.PeekDecoded());
  if (variable != nullptr) tokens.Advance();
  return variable;
}

ExpressionPointer ReadVariableTarget(TokenStream& tokens) {
  if (tokens.Accept("@")) {
    return FinishNode(tokens, {.kind = Kind::kUserVariable, .name = ReadVariableName(tokens)});
  }
  const std::string name = tokens.ReadIdentifier();
  if (ExpressionPointer target = tokens.scope() ? tokens.scope()->MakeTarget(name) : nullptr) {
    return target;
  }
  tokens.Fail(MakeError(errors::kUndeclaredVariable, "Undeclared variable: {}", name));
  return MakeLiteral(LiteralKind::kNull);
}

VariableScope ReadVariablePrefix(TokenStream& tokens) {
  if (!tokens.Is(".", 1)) return VariableScope::kDefault;
  const VariableScope scope = ReadScope(tokens);
  if (scope != VariableScope::kDefault) tokens.Expect(".");
  return scope;
}

}  // namespace twinleaf::sql
