// Implements the functions of expression.h that walk a tree.

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/errors.h"
#include "expression/encoding_dictionary.h"
#include "expression/expression.h"
#include "expression/operands/operand.h"
#include "types/format.h"
#include "types/row_encoding.h"

namespace twinleaf::expression {
namespace {

std::string JoinArguments(std::span<const ExpressionPtr> arguments, std::string_view separator) {
  std::string text;
  for (const ExpressionPtr& argument : arguments) {
    if (&argument != arguments.data()) text += separator;
    text += FormatExpression(*argument);
  }
  return text;
}

std::string FormatCall(const Expression& call) {
  const std::string_view name = call.GetFunctionName();
  const std::span<const ExpressionPtr> arguments = call.arguments();
  const auto format_first = [&] { return FormatExpression(*arguments[0]); };
  using enum FunctionId;
  if (call.IsCall({kQuotient, kExplicitCast})) return format_first();
  if (call.IsCall(kNegate)) return "-" + format_first();
  if (call.IsCall(kIsNull)) return fmt::format("({} is null)", format_first());
  if (call.IsCall(kIsNotNull)) return fmt::format("({} is not null)", format_first());
  if (call.IsCall(kIn))
    return fmt::format("({} in ({}))", format_first(), JoinArguments(arguments.subspan(1), ", "));
  if (call.IsCall(kBetween))
    return fmt::format("({} between {})", format_first(),
                       JoinArguments(arguments.subspan(1), " and "));
  const bool is_infix = std::isalpha(name[0]) == 0 ||
                        call.IsCall({kAnd, kOr, kXor, kIntegerDivide}) ||
                        (call.IsCall(kLike) && arguments.size() == 2);
  if (is_infix && arguments.size() > 1)
    return fmt::format("({})", JoinArguments(arguments, fmt::format(" {} ", name)));
  return fmt::format("{}({})", name, JoinArguments(arguments, ", "));
}

StatusOr<ExpressionPtr> ReadNode(ByteReader& reader, EncodingDictionary& dictionary, int depth) {
  const auto make_error = [] {
    return MakeError(errors::kCorruption, "Invalid encoded expression");
  };
  const auto kind = reader.ReadFixed<ExpressionKind>();
  // A planner adds a few casts and conjunctions above the limit of MakeCall().
  if (!reader.ok() || depth > 2 * kMaxExpressionDepth) return make_error();
  ExpressionList arguments;
  for (size_t i = kind >= ExpressionKind::kSubquery ? reader.ReadCount() : 0; i > 0; --i) {
    TL_ASSIGN_OR_RETURN(arguments.emplace_back(), ReadNode(reader, dictionary, depth + 1));
  }
  if (kind == ExpressionKind::kCall) {
    const std::string_view name = reader.ReadString();
    return reader.ok() ? MakeCall(name, std::move(arguments)) : make_error();
  }
  if (kind == ExpressionKind::kConstant) {
    if (ExpressionPtr earlier = dictionary.ReadConstantReference(reader)) return earlier;
  }
  DataType type = dictionary.ReadType(reader);
  const auto index = static_cast<uint32_t>(reader.ReadVarint());
  const auto coercibility = reader.ReadFixed<Coercibility>();
  Value constant;
  if (kind == ExpressionKind::kConstant) ReadValue(reader, &constant);
  if (!reader.ok() || coercibility > Coercibility::kNull) return make_error();
  switch (kind) {
    case ExpressionKind::kConstant: {
      ExpressionPtr node = MakeConstant(std::move(constant), std::move(type), coercibility);
      dictionary.AddConstant(node);
      return node;
    }
    case ExpressionKind::kColumn:
      return MakeColumn(index, std::move(type), {}, coercibility);
    case ExpressionKind::kOuterReference:
      return MakeOuterReference(index, std::move(type));
    case ExpressionKind::kParameter:
      return MakeParameter(index, std::move(type));
    case ExpressionKind::kSubquery:
      return MakeSubquery(index, std::move(type), std::move(arguments), coercibility);
    case ExpressionKind::kCast:
      return arguments.size() == 1
                 ? StatusOr<ExpressionPtr>(MakeCast(arguments[0], std::move(type)))
                 : make_error();
    default:
      return make_error();
  }
}

// Rebuilds a node that has arguments.
StatusOr<ExpressionPtr> ReplaceArguments(const ExpressionPtr& node, ExpressionList arguments) {
  if (arguments == node->arguments()) return node;
  if (node->kind() == ExpressionKind::kCast) return MakeCast(arguments[0], node->type());
  if (node->kind() == ExpressionKind::kSubquery)
    return MakeSubquery(node->index(), node->type(), std::move(arguments), node->coercibility());
  return MakeCall(node->function_id(), std::move(arguments));
}

// Uses `context` as scratch space. Every node keeps its type and collation.
ExpressionPtr FoldNode(const ExpressionPtr& node, EvaluationContext& context) {
  if (node->kind() == ExpressionKind::kConstant) return node;
  // A constant would have another text.
  if (PrintsOwnDigits(*node) || RemoveParameterCast(node) != node ||
      node->IsCall(FunctionId::kParameterTimeSum))
    return node;
  const bool is_invariant = !node->HasAny(~(kUsesParameters | kUsesStatementTime));
  if (is_invariant) {
    context.warnings.Clear();
    Value scratch;
    const Value& value = node->Compute({}, context, scratch);
    return context.TakeError().ok() && context.warnings.count() == 0
               ? MakeConstant(value, node->type(), node->coercibility())
               : node;
  }
  ExpressionList arguments;
  for (const ExpressionPtr& argument : node->arguments())
    arguments.push_back(FoldNode(argument, context));
  const StatusOr<ExpressionPtr> folded = ReplaceArguments(node, std::move(arguments));
  if (!folded.ok()) return node;
  const DataType& type = (*folded)->type();
  const bool keeps_type = type.id == node->type().id && type.scale == node->type().scale &&
                          type.is_unsigned == node->type().is_unsigned;
  return keeps_type ? *folded : node;
}

}  // namespace

bool AreEqual(const Expression& left, const Expression& right) {
  if (&left == &right) return true;
  // An outer join makes a column nullable, and it is still the same column.
  return left.kind() == right.kind() && left.index() == right.index() &&
         left.definition().function == right.definition().function &&
         left.constant() == right.constant() &&
         left.type().WithNullable(right.type().nullable) == right.type() &&
         std::ranges::equal(
             left.arguments(), right.arguments(),
             [](const auto& first, const auto& second) { return AreEqual(*first, *second); });
}

std::string FormatExpression(const Expression& expression) {
  if (!expression.label().empty() && expression.kind() != ExpressionKind::kParameter)
    return expression.label();
  switch (expression.kind()) {
    case ExpressionKind::kConstant:
      if (expression.type().IsBinaryString())
        return fmt::format("x'{}'", FormatHex(expression.constant().GetString()));
      return FormatLiteral(expression.constant());
    case ExpressionKind::kColumn:
      return fmt::format("#{}", expression.index());
    case ExpressionKind::kOuterReference:
      return fmt::format("outer#{}", expression.index());
    case ExpressionKind::kParameter:
      return fmt::format("?{}", expression.index());
    case ExpressionKind::kSubquery:
      return fmt::format("subquery{}({})", expression.index(),
                         JoinArguments(expression.arguments(), ", "));
    case ExpressionKind::kCast:
      return fmt::format("cast({} as {})", FormatExpression(*expression.arguments()[0]),
                         FormatType(expression.type()));
    default:
      return FormatCall(expression);
  }
}

void VisitNodes(const Expression& root, const std::function<void(const Expression&)>& visit) {
  visit(root);
  for (const ExpressionPtr& argument : root.arguments()) VisitNodes(*argument, visit);
}

StatusOr<ExpressionPtr> Rewrite(const ExpressionPtr& root,
                                const std::function<ExpressionPtr(const ExpressionPtr&)>& replace) {
  if (ExpressionPtr substitute = replace(root)) return substitute;
  ExpressionList arguments;
  for (const ExpressionPtr& argument : root->arguments()) {
    TL_ASSIGN_OR_RETURN(arguments.emplace_back(), Rewrite(argument, replace));
  }
  return ReplaceArguments(root, std::move(arguments));
}

ExpressionPtr FoldInvariants(const ExpressionPtr& root, const EvaluationContext& context) {
  EvaluationContext scratch_context = context;
  return FoldNode(root, scratch_context);
}

void WriteExpression(const Expression& expression, ByteWriter& writer) {
  EncodingDictionary dictionary;
  WriteExpression(expression, writer, dictionary);
}

void WriteExpression(const Expression& expression, ByteWriter& writer,
                     EncodingDictionary& dictionary) {
  writer.WriteFixed(expression.kind());
  if (expression.kind() >= ExpressionKind::kSubquery)
    writer.WriteVarint(expression.arguments().size());
  for (const ExpressionPtr& argument : expression.arguments())
    WriteExpression(*argument, writer, dictionary);
  if (expression.kind() == ExpressionKind::kCall)
    return writer.WriteString(expression.GetFunctionName());
  if (expression.kind() == ExpressionKind::kConstant &&
      dictionary.WriteConstantReference(expression, writer))
    return;
  dictionary.WriteType(expression.type(), writer);
  writer.WriteVarint(expression.index());
  writer.WriteFixed(expression.coercibility());
  if (expression.kind() == ExpressionKind::kConstant) WriteValue(expression.constant(), writer);
}

StatusOr<ExpressionPtr> ReadExpression(ByteReader& reader) {
  EncodingDictionary dictionary;
  return ReadExpression(reader, dictionary);
}

StatusOr<ExpressionPtr> ReadExpression(ByteReader& reader, EncodingDictionary& dictionary) {
  return ReadNode(reader, dictionary, 0);
}

}  // namespace twinleaf::expression
