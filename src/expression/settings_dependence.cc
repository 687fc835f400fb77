#include "expression/settings_dependence.h"

#include <algorithm>

#include "expression/function.h"
#include "expression/operands/operand.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;

// Returns whether `node` can convert its argument `index` to a date or time.
bool MayConvertToTemporal(const Expression& node, size_t index) {
  const Function* const function = node.definition().function;
  const auto conversion =
      function == nullptr
          ? Conversion::kNone
          : static_cast<Conversion>(Signature(function->signature).GetLetter(index));
  switch (conversion) {
    case Conversion::kDateTime:
    case Conversion::kDateFields:
    case Conversion::kCastDate:
    case Conversion::kTime:
    case Conversion::kComparableDateTime:
    case Conversion::kDateLiteral:
      return true;
    case Conversion::kNone:
      if (node.IsCall({kDateAdd, kDateSub})) return index == 0;
      return node.type().IsTemporal() || node.IsCall({kExtract, kAddtime, kSubtime}) ||
             std::ranges::any_of(node.arguments(), [](const ExpressionPtr& argument) {
               return argument->type().IsTemporal();
             });
    default:
      return false;
  }
}

bool MayHaveUtcOffset(const Expression& value) {
  if (!value.type().IsString() && value.type().id != TypeId::kJson) return false;
  if (value.kind() != ExpressionKind::kConstant || value.constant().kind() != ValueKind::kString)
    return true;
  const std::optional<ParsedDateTime> parsed = ParseDateTime(value.constant().GetString());
  return parsed && parsed->utc_offset_seconds;
}

}  // namespace

bool MayUseTimeZone(const Expression& root) {
  if (root.IsCall({kUnixTimestamp, kFromUnixtime})) return true;
  for (size_t i = 0; i < root.arguments().size(); ++i) {
    const Expression& argument = *root.arguments()[i];
    if ((argument.type().id == TypeId::kTimestamp && !root.IsCall({kIsNull, kIsNotNull})) ||
        (MayHaveUtcOffset(argument) && MayConvertToTemporal(root, i)) || MayUseTimeZone(argument)) {
      return true;
    }
  }
  return false;
}

bool MayUseCurrentDate(const Expression& root) {
  const ExpressionList& arguments = root.arguments();
  const auto is_time = [](const ExpressionPtr& value) { return value->type().id == TypeId::kTime; };
  const auto has_date = [](const ExpressionPtr& value) { return value->type().HasDate(); };
  const bool converts_time =
      std::ranges::any_of(arguments, is_time) &&
      (std::ranges::any_of(arguments, has_date) ||
       !root.IsCall({kHour, kMinute, kSecond, kMicrosecond, kTimeToSec, kTimeFormat, kIsNull,
                     kIsNotNull, kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual,
                     kBetween, kIn}));
  return converts_time || std::ranges::any_of(arguments, [](const ExpressionPtr& argument) {
           return MayUseCurrentDate(*argument);
         });
}

bool IsAllowedInDefinition(const Expression& root) {
  if (!root.HasAny(~unsigned{kUsesColumns})) return true;
  if (root.HasAny(~unsigned{kUsesColumns | kUsesStatementTime})) return false;
  // FROM_UNIXTIME() has kUsesStatementTime only because it depends on the time zone.
  const Function* const function = root.definition().function;
  if (function != nullptr && (function->flags & kUsesStatementTime) != 0 &&
      !root.IsCall(kFromUnixtime)) {
    return false;
  }
  return std::ranges::all_of(root.arguments(), [](const ExpressionPtr& argument) {
    return IsAllowedInDefinition(*argument);
  });
}

bool MayParseDate(const Expression& root) {
  const bool is_conversion =
      root.kind() == ExpressionKind::kCast || root.IsCall({kDate, kTimestamp});
  const bool parses_arguments = root.IsCall(kStrToDate) || (is_conversion && root.type().HasDate());
  return std::ranges::any_of(root.arguments(), [&](const ExpressionPtr& argument) {
    return (parses_arguments && !argument->type().IsTemporal() && argument->HasAny(kUsesColumns)) ||
           MayParseDate(*argument);
  });
}

}  // namespace twinleaf::expression
