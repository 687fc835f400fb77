// Operators, by precedence climbing.

#include <algorithm>
#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using Kind = Expression::Kind;

struct BinaryOperator {
  std::string_view phrase;
  Precedence precedence;
  Operator op;
};

constexpr BinaryOperator kBinaryOperators[] = {
    {"=", Precedence::kComparison, Operator::kEqual},
    {"AND", Precedence::kAnd, Operator::kAnd},
    {"&&", Precedence::kAnd, Operator::kAnd},
    {"OR", Precedence::kOr, Operator::kOr},
    {"||", Precedence::kOr, Operator::kOr},
    {"XOR", Precedence::kXor, Operator::kXor},
    {"<=>", Precedence::kComparison, Operator::kNullSafeEqual},
    {"<>", Precedence::kComparison, Operator::kNotEqual},
    {"!=", Precedence::kComparison, Operator::kNotEqual},
    {"<", Precedence::kComparison, Operator::kLess},
    {"<=", Precedence::kComparison, Operator::kLessOrEqual},
    {">", Precedence::kComparison, Operator::kGreater},
    {">=", Precedence::kComparison, Operator::kGreaterOrEqual},
    {"|", Precedence::kBitOr, Operator::kBitOr},
    {"&", Precedence::kBitAnd, Operator::kBitAnd},
    {"<<", Precedence::kShift, Operator::kShiftLeft},
    {">>", Precedence::kShift, Operator::kShiftRight},
    {"+", Precedence::kAdditive, Operator::kAdd},
    {"-", Precedence::kAdditive, Operator::kSubtract},
    {"*", Precedence::kMultiplicative, Operator::kMultiply},
    {"/", Precedence::kMultiplicative, Operator::kDivide},
    {"%", Precedence::kMultiplicative, Operator::kModulo},
    {"MOD", Precedence::kMultiplicative, Operator::kModulo},
    {"DIV", Precedence::kMultiplicative, Operator::kIntegerDivide},
    {"^", Precedence::kBitXor, Operator::kBitXor},
};

const BinaryOperator* FindBinaryOperator(const TokenStream& tokens) {
  for (const BinaryOperator& candidate : kBinaryOperators) {
    if (tokens.Is(candidate.phrase)) return &candidate;
  }
  return nullptr;
}

ExpressionPointer MakeOperator(TokenStream& tokens, Operator op, ExpressionList arguments) {
  return FinishNode(tokens, {.kind = Kind::kOperator, .op = op, .arguments = std::move(arguments)});
}

ExpressionPointer NegateIf(TokenStream& tokens, bool is_negated, ExpressionPointer node) {
  return is_negated ? MakeOperator(tokens, Operator::kNot, {std::move(node)}) : node;
}

ExpressionPointer ReadUnary(TokenStream& tokens) {
  const auto read_argument = [&] { return ReadOperand(tokens, Precedence::kUnary); };
  if (tokens.Accept("+")) return read_argument();
  if (tokens.Accept("-")) return MakeOperator(tokens, Operator::kNegate, {read_argument()});
  if (tokens.Accept("~")) return MakeOperator(tokens, Operator::kBitNot, {read_argument()});
  if (tokens.Accept("!")) return MakeOperator(tokens, Operator::kNot, {read_argument()});
  if (tokens.Accept("BINARY")) {
    return MakeCast(tokens, read_argument(), {.kind = TypeName::Kind::kBinary});
  }
  ExpressionPointer node = ReadPrimary(tokens);
  while (tokens.Accept("COLLATE")) {
    node = FinishNode(
        tokens, {.kind = Kind::kCollate, .name = tokens.ReadLowerCaseName(), .arguments = {node}});
  }
  return node;
}

// Starts after IS.
ExpressionPointer ReadIsTest(TokenStream& tokens, ExpressionPointer left) {
  const bool is_negated = tokens.Accept("NOT");
  Operator op = Operator::kIsNull;
  if (tokens.Accept("TRUE")) {
    op = Operator::kIsTrue;
  } else if (tokens.Accept("FALSE")) {
    op = Operator::kIsFalse;
  } else if (!tokens.Accept("UNKNOWN")) {
    tokens.Expect("NULL");
  }
  return NegateIf(tokens, is_negated, MakeOperator(tokens, op, {std::move(left)}));
}

bool IsPredicate(const TokenStream& tokens) {
  return tokens.IsAny({"IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE"}, tokens.Is("NOT") ? 1 : 0);
}

// Starts after the optional NOT.
ExpressionPointer ReadPredicate(TokenStream& tokens, ExpressionPointer left) {
  ExpressionList arguments = {std::move(left)};
  if (tokens.Accept("IN")) {
    if (IsQueryAt(tokens, 1)) {
      return ReadSubquery(tokens, {.kind = Kind::kQuantified, .arguments = std::move(arguments)});
    }
    const ExpressionList list = ReadParenthesizedList(tokens, ReadExpression);
    arguments.insert(arguments.end(), list.begin(), list.end());
    return MakeOperator(tokens, Operator::kIn, std::move(arguments));
  }
  const Operator op = tokens.Is("BETWEEN") ? Operator::kBetween
                      : tokens.Is("LIKE")  ? Operator::kLike
                                           : Operator::kRegexp;
  tokens.Advance();
  arguments.push_back(ReadOperand(tokens, Precedence::kBitOr));
  if (op == Operator::kBetween) {
    tokens.Expect("AND");
    arguments.push_back(ReadOperand(tokens, Precedence::kPredicate));
  } else if (op == Operator::kLike && tokens.Accept("ESCAPE")) {
    arguments.push_back(ReadOperand(tokens, Precedence::kUnary));
  } else if (op == Operator::kLike && tokens.dialect().no_backslash_escapes) {
    arguments.push_back(MakeLiteral(LiteralKind::kString));
  }
  return MakeOperator(tokens, op, std::move(arguments));
}

// Starts at the operator.
ExpressionPointer ReadBinary(TokenStream& tokens, const BinaryOperator& binary,
                             ExpressionPointer left) {
  tokens.Advance();
  if (binary.precedence == Precedence::kComparison && tokens.IsAny({"ANY (", "SOME (", "ALL ("})) {
    const bool is_all = tokens.Is("ALL");
    tokens.Advance();
    return ReadSubquery(
        tokens,
        {.kind = Kind::kQuantified, .op = binary.op, .is_all = is_all, .arguments = {left}});
  }
  if (binary.precedence == Precedence::kAdditive && tokens.Accept("INTERVAL")) {
    ExpressionPointer amount = ReadExpression(tokens);
    return MakeCall(tokens, binary.op == Operator::kAdd ? "date_add" : "date_sub",
                    {std::move(left), std::move(amount)}, ReadIntervalUnit(tokens));
  }
  const auto stronger = static_cast<Precedence>(static_cast<int>(binary.precedence) + 1);
  ExpressionList arguments = {std::move(left), ReadOperand(tokens, stronger)};
  while (binary.op == Operator::kAnd || binary.op == Operator::kOr) {
    const BinaryOperator* next = FindBinaryOperator(tokens);
    if (next == nullptr || next->op != binary.op) break;
    tokens.Advance();
    arguments.push_back(ReadOperand(tokens, stronger));
  }
  return MakeOperator(tokens, binary.op, std::move(arguments));
}

}  // namespace

ExpressionPointer FinishNode(TokenStream& tokens, Expression node) {
  const auto include = [&node](const ExpressionPointer& child) {
    if (child != nullptr) node.height = std::max<uint16_t>(node.height, child->height + 1);
  };
  std::ranges::for_each(node.arguments, include);
  std::ranges::for_each(node.order_by, include, &OrderItem::expression);
  if (node.window != nullptr) {
    std::ranges::for_each(node.window->partition_by, include);
    std::ranges::for_each(node.window->order_by, include, &OrderItem::expression);
    if (node.window->frame.has_value()) {
      include(node.window->frame->start.offset);
      include(node.window->frame->end.offset);
    }
  }
  tokens.set_max_height(std::max<int>(tokens.max_height(), node.height));
  return std::make_shared<const Expression>(std::move(node));
}

ExpressionPointer MakeLiteral(LiteralKind kind, std::string text) {
  return std::make_shared<const Expression>(
      Expression{.literal_kind = kind, .text = std::move(text)});
}

ExpressionPointer MakeCall(TokenStream& tokens, std::string name, ExpressionList arguments,
                           std::string text) {
  return FinishNode(tokens, {.kind = Kind::kFunction,
                             .text = std::move(text),
                             .name = std::move(name),
                             .arguments = std::move(arguments)});
}

ExpressionPointer MakeCast(TokenStream& tokens, ExpressionPointer argument, TypeName type) {
  return FinishNode(tokens, {.kind = Kind::kCast,
                             .arguments = {std::move(argument)},
                             .type = std::make_shared<const TypeName>(std::move(type))});
}

ExpressionPointer ReadExpression(TokenStream& tokens) {
  return ReadOperand(tokens, Precedence::kOr);
}

ExpressionPointer ReadOperand(TokenStream& tokens, Precedence minimum) {
  const TokenStream::NestingGuard guard(tokens);
  ExpressionPointer left =
      minimum <= Precedence::kNot && tokens.Accept("NOT")
          ? MakeOperator(tokens, Operator::kNot, {ReadOperand(tokens, Precedence::kNot)})
          : ReadUnary(tokens);
  while (!tokens.IsAny({",", ")"})) {
    if (tokens.dialect().pipes_as_concat && tokens.Is("||")) {
      if (minimum > Precedence::kConcat) break;
      tokens.Advance();
      left = MakeCall(tokens, "concat", {left, ReadOperand(tokens, Precedence::kUnary)});
    } else if (const BinaryOperator* binary = FindBinaryOperator(tokens)) {
      if (minimum > binary->precedence) break;
      left = ReadBinary(tokens, *binary, left);
    } else if (minimum <= Precedence::kComparison && tokens.Accept("IS")) {
      left = ReadIsTest(tokens, left);
    } else if (minimum <= Precedence::kPredicate && IsPredicate(tokens)) {
      const bool is_negated = tokens.Accept("NOT");
      left = NegateIf(tokens, is_negated, ReadPredicate(tokens, left));
    } else if (minimum <= Precedence::kPredicate && tokens.Accept("MEMBER OF (")) {
      left = MakeCall(tokens, "member_of", {left, ReadExpression(tokens)});
      tokens.Expect(")");
    } else {
      tokens.RefuseAny({"SOUNDS LIKE"});
      break;
    }
  }
  return left;
}

ExpressionPointer ReadValueOrDefault(TokenStream& tokens) {
  if (!tokens.Is("DEFAULT (") && tokens.Accept("DEFAULT")) {
    return FinishNode(tokens, {.kind = Kind::kDefault});
  }
  return ReadExpression(tokens);
}

ExpressionPointer ReadSubquery(TokenStream& tokens, Expression node) {
  const int outer_height = tokens.max_height();
  tokens.set_max_height(0);
  node.query = ReadParenthesized(tokens, ReadQuery);
  node.height = static_cast<uint16_t>(tokens.max_height() + 1);
  tokens.set_max_height(outer_height);
  return FinishNode(tokens, std::move(node));
}

}  // namespace twinleaf::sql
