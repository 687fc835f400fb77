#include "binder/variable_collation.h"

#include <cstdint>
#include <string_view>

#include "binder/created_text.h"
#include "expression/operands/operand.h"
#include "types/coercion.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionSet;
using enum expression::FunctionId;

enum class TextOrigin : uint8_t { kOther, kNumberOrDate, kSystemName };

// These keep the character set of their first argument, or of all their arguments.
constexpr FunctionSet kFirstArgumentFunctions = {kLeft,  kRight,  kSubstring, kUpper,
                                                 kLower, kRepeat, kQuote};
constexpr FunctionSet kAllArgumentFunctions = {kCoalesce, kRegexpReplace, kRegexpSubstr};
// These keep that of a system name, but give a number the connection's.
constexpr FunctionSet kCombiningFunctions = {kConcat, kConcatWs, kIf,      kIfnull,        kCase,
                                             kInsert, kReplace,  kLpad,    kRpad,          kTrim,
                                             kLtrim,  kRtrim,    kReverse, kSubstringIndex};
// These have the connection's character set even as numbers, and a later row can get a text.
constexpr FunctionSet kUserVariableFunctions = {kGetUserVariable, kSetUserVariable};

TextOrigin GetOrigin(const Expression& text, const LogicalQuery* query,
                     const LogicalStatement& statement);

TextOrigin GetSlotOrigin(Slot slot, const LogicalQuery& query, const LogicalStatement& statement) {
  for (const plan::AggregateOutput& aggregate : query.aggregates) {
    const expression::AggregateCall& call = aggregate.function->call();
    if (aggregate.slot == slot && FunctionSet{kMin, kMax}.Contains(call.function))
      return GetOrigin(call.arguments[0], &query, statement);
  }
  for (const Output& output : query.outputs) {
    const bool is_own_slot =
        output.value->kind() == ExpressionKind::kColumn && output.value->index() == slot;
    if (output.slot == slot && !is_own_slot) return GetOrigin(output.value, &query, statement);
  }
  for (const SourcePointer& source : query.from.sources) {
    if (source->kind == Source::Kind::kDerived && source->slots.contains(slot))
      return GetSlotOrigin(slot, *source->query, statement);
  }
  return TextOrigin::kOther;
}

// Returns whether `value` can have a character that utf8mb3 lacks.
bool MayExceedUtf8mb3(const Expression& value) {
  if (value->IsCall(kUserVariableFunctions)) return true;
  if (!value->type().IsString()) return value->type().id == TypeId::kJson;
  if (RemoveConnectionCollation(value)->IsCall({kMd5, kSha1, kSha2, kHex, kUuid})) return false;
  if (value->constant().kind() != ValueKind::kString) return true;
  const std::string_view text = value->constant().GetString();
  return GetRepresentablePrefixSize(text, Collation::kUtf8mb3GeneralCi) < text.size();
}

TextOrigin GetOrigin(const Expression& text, const LogicalQuery* query,
                     const LogicalStatement& statement) {
  const Expression& value = RemoveConnectionCollation(text);
  const DataType& type = value->type();
  if (type.IsBinaryString() || value->IsCall(kUserVariableFunctions) ||
      expression::GetDerivedCollation(*value).coercibility < Coercibility::kLiteral) {
    return TextOrigin::kOther;
  }
  if (!type.IsString()) return TextOrigin::kNumberOrDate;
  if (IsSystemName(value)) return TextOrigin::kSystemName;
  if (value->kind() == ExpressionKind::kColumn && query != nullptr)
    return GetSlotOrigin(value->index(), *query, statement);
  if (value->kind() == ExpressionKind::kSubquery) {
    const LogicalSubquery& subquery = statement.subqueries[value->index()];
    return GetOrigin(subquery.value, subquery.query.get(), statement);
  }
  const ExpressionList& arguments = value->arguments();
  if (value->IsCall(kFirstArgumentFunctions)) return GetOrigin(arguments[0], query, statement);
  if (!value->IsCall(kAllArgumentFunctions | kCombiningFunctions)) return TextOrigin::kOther;
  bool has_system_name = false;
  bool has_only_numbers = true;
  for (const Expression& argument : arguments) {
    const TextOrigin origin = GetOrigin(argument, query, statement);
    if (origin == TextOrigin::kOther && MayExceedUtf8mb3(argument)) return TextOrigin::kOther;
    has_system_name |= origin == TextOrigin::kSystemName;
    has_only_numbers &= origin == TextOrigin::kNumberOrDate;
  }
  if (has_system_name) return TextOrigin::kSystemName;
  return has_only_numbers && value->IsCall(kAllArgumentFunctions) ? TextOrigin::kNumberOrDate
                                                                  : TextOrigin::kOther;
}

}  // namespace

std::optional<Collation> FindVariableCollation(const Expression& value, const LogicalQuery* query,
                                               const BindingState& state) {
  const Collation collation = state.context.settings.connection_collation;
  if (!value->type().IsString() || collation == kDefaultCollation ||
      collation == Collation::kBinary) {
    return std::nullopt;
  }
  const TextOrigin origin = GetOrigin(value, query, state.statement);
  if (origin == TextOrigin::kOther) return std::nullopt;
  return origin == TextOrigin::kSystemName ? Collation::kUtf8mb3GeneralCi
                                           : Collation::kLatin1SwedishCi;
}

}  // namespace twinleaf::binder
