// Comparison operators, BETWEEN, IN, LIKE, GREATEST and LEAST.

#include <algorithm>
#include <functional>

#include "base/errors.h"
#include "expression/branch_search.h"
#include "expression/coercion/call_coercion.h"
#include "expression/coercion/comparand.h"
#include "expression/function.h"
#include "types/coercion.h"
#include "types/comparison.h"
#include "types/format.h"
#include "types/key_encoding.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

using Definition = Expression::Definition;

// A predicate that compares its first argument with each of the others.
class ComparingNode : public Expression {
 public:
  ComparingNode(Definition definition, std::vector<Comparand> comparands)
      : Expression(std::move(definition)), comparands_(std::move(comparands)) {}

 protected:
  const Expression& left() const { return *arguments()[0]; }
  const std::vector<Comparand>& comparands() const { return comparands_; }

  static const Value& SetResult(bool is_known, bool truth, Value& scratch) {
    is_known ? scratch.SetInt(truth ? 1 : 0) : scratch.SetNull();
    return scratch;
  }

 private:
  std::vector<Comparand> comparands_;
};

template <typename Relation>
class RelationNode final : public ComparingNode {
 public:
  using ComparingNode::ComparingNode;

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    if (value.is_null()) return value;
    const int order = comparands()[0].Compare(value, row, context);
    return SetResult(order != Comparand::kUnknown, Relation()(order, 0), scratch);
  }
};

class NullSafeEqualNode final : public ComparingNode {
 public:
  using ComparingNode::ComparingNode;

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    const Comparand& comparand = comparands()[0];
    return SetResult(true,
                     value.is_null() ? arguments()[1]->Compute(row, context, scratch).is_null()
                                     : comparand.Compare(value, row, context) == 0,
                     scratch);
  }
};

class BetweenNode final : public ComparingNode {
 public:
  using ComparingNode::ComparingNode;

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    if (value.is_null()) return value;
    const int lower = comparands()[0].Compare(value, row, context);
    if (lower == -1) return SetResult(true, false, scratch);
    const int upper = comparands()[1].Compare(value, row, context);
    if (upper == 1) return SetResult(true, false, scratch);
    return SetResult(lower != Comparand::kUnknown && upper != Comparand::kUnknown, true, scratch);
  }
};

class InNode final : public ComparingNode {
 public:
  InNode(Definition definition, std::vector<Comparand> all_comparands)
      : ComparingNode(std::move(definition), std::move(all_comparands)) {
    const DataType& type = comparands()[0].type();
    const bool is_sortable = std::ranges::all_of(comparands(), [&](const Comparand& item) {
      return item.right().kind() == ExpressionKind::kConstant &&
             !item.right().constant().is_null() && item.type().id == type.id &&
             item.type().collation == type.collation && !item.compares_time_with_text();
    });
    if (!is_sortable) return;
    for (const Comparand& item : comparands()) sorted_constants_.push_back(item.right().constant());
    std::ranges::sort(sorted_constants_, [&](const Value& first, const Value& second) {
      return CompareValues(first, second, type) < 0;
    });
  }

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    if (value.is_null()) return value;
    if (!sorted_constants_.empty())
      return SetResult(true, ContainsConstant(value, context), scratch);
    if (comparands().size() >= kMinIndexedBranchCount) [[unlikely]] {
      if (const auto match = FindEqualComparand(comparands(), value, row, context)) {
        return match->StoreTruth(comparands().size(), scratch);
      }
    }
    bool has_null = false;
    for (const Comparand& item : comparands()) {
      const int order = item.Compare(value, row, context);
      if (order == 0) return SetResult(true, true, scratch);
      has_null |= order == Comparand::kUnknown;
    }
    return SetResult(!has_null, false, scratch);
  }

 private:
  bool ContainsConstant(const Value& value, EvaluationContext& context) const {
    for (RowView rest = sorted_constants_; !rest.empty();) {
      const size_t middle = rest.size() / 2;
      const int order = comparands()[0].CompareWith(value, rest[middle], context);
      if (order == 0) return true;
      rest = order < 0 ? rest.first(middle) : rest.subspan(middle + 1);
    }
    return false;
  }

  // Empty unless all items are non-NULL constants with one comparison type.
  Row sorted_constants_;
};

template <typename Node>
StatusOr<ExpressionPtr> BindComparison(Definition definition) {
  const std::string_view name = definition.function->GetName();
  const Collation collation = DeriveComparisonCollation(definition.arguments);
  std::vector<Comparand> comparands;
  for (const ExpressionPtr& right : std::span(definition.arguments).subspan(1)) {
    TL_ASSIGN_OR_RETURN(comparands.emplace_back(),
                        Comparand::Make(definition.arguments[0], right, name, collation));
  }
  const bool compares_times = std::ranges::any_of(
      comparands, [](const Comparand& item) { return item.type().id == TypeId::kTime; });
  definition.type =
      DataType::Boolean().WithNullable(!std::is_same_v<Node, NullSafeEqualNode> &&
                                       (compares_times || IsAnyNullable(definition.arguments)));
  return std::make_shared<Node>(std::move(definition), std::move(comparands));
}

Value Like(const Invocation& call) {
  const std::string_view escape = call.size() > 2 ? call.GetString(2) : "\\";
  if (escape.size() > 1 && CountCharacters(escape) > 1) {
    return call.Fail(MakeError(errors::kInvalidArgument, "Incorrect arguments to ESCAPE"));
  }
  const std::optional<bool> matches =
      TryMatchLike(call.GetString(0), call.GetString(1), escape, call.collation);
  return matches ? Value::Bool(*matches) : call.Fail(MakeLikeLimitError());
}

Value CompareTexts(const Invocation& call) {
  return Value::Int(
      std::clamp(CompareStrings(call.GetString(0), call.GetString(1), call.collation), -1, 1));
}

Value FindInterval(const Invocation& call) {
  if (call.arguments[0].is_null()) return Value::Int(-1);
  size_t index = 1;
  while (index < call.size() && (call.arguments[index].is_null() ||
                                 CompareNumbers(call.arguments[index], call.arguments[0]) <= 0))
    ++index;
  return Value::Int(static_cast<int64_t>(index - 1));
}

// Returns the year that a YEAR column would store for the argument, or else its numeric value.
Value ConvertYearOperand(const Invocation& call) {
  ConversionContext context = call.context;
  context.strict = false;
  Value year = call.arguments[0];
  const Status status = AssignToColumn(call.GetType(0), DataType::Year(), {}, context, &year);
  if (status.ok() && year.GetUint() != 0) return Value::Double(ConvertToDouble(year));
  Value number = call.arguments[0];
  ApplyConversion(call.GetType(0), Conversion::kDouble, call.context, &number);
  const bool is_zero_year = !number.is_null() && number.GetDouble() >= 0 && number.GetDouble() < 1;
  return is_zero_year ? Value::Double(0) : number;
}

// One invalid item makes MySQL compare a TIME column with all items as text.
Value CheckTimeItem(const Invocation& call) {
  const std::optional<ParsedTime> time = ConvertToTime(call.arguments[0], call.context);
  if (time && !time->has_trailing_text && std::abs(time->value) <= kMaxTime)
    return call.arguments[0];
  return call.Fail(MakeUnsupportedError("a TIME column IN a list with text that is no time"));
}

// If `number` is a date but for a day after the end of its month, as 20230231 is, returns the last
// instant of that month.
std::optional<DateTime> FindMonthEnd(double number, const EvaluationContext& context) {
  if (number < 1e4 || number >= 1e14) return std::nullopt;
  const int64_t digits = static_cast<int64_t>(number) / (number < 1e8 ? 1 : 1'000'000);
  if (digits % 100 > 31) return std::nullopt;
  for (int64_t day = digits; day % 100 >= 28; --day) {
    if (const auto date = ConvertToDateTime(Value::Int(day), context)) {
      if (day == digits) break;
      return DateTime{date->value.year, date->value.month, date->value.day, 23, 59, 59, 999'999};
    }
  }
  return std::nullopt;
}

// temporal_number(number, sample) converts `number` for a comparison with a column that has the
// type of `sample`. MySQL compares numbers if `number` is no date or time. The result is then the
// number of a date that gives the same order, if there is one.
Value CheckTemporalNumber(const Invocation& call) {
  const Value& number = call.arguments[0];
  if (number.is_null()) return number;
  const auto make_number = [](const Value& value) {
    return Value::FromDecimal(ConvertToDecimal(value));
  };
  const TypeId id = call.GetType(1).id;
  if (id == TypeId::kTime) {
    const std::optional<ParsedTime> time = ConvertToTime(number, call.context);
    if (time && std::abs(time->value) <= kMaxTime) return make_number(Value::Time(time->value));
  } else if (const auto date = ConvertToDateTime(number, call.context)) {
    if (id == TypeId::kDate) return make_number(Value::FromDate(date->value));
    return make_number(date->value.year < 1000 ? number : Value::FromDateTime(date->value));
  } else if (const auto end = FindMonthEnd(ConvertToDouble(number), call.context);
             end && id != TypeId::kTimestamp) {
    return make_number(Value::FromDateTime(*end));
  } else if (ConvertToDouble(number) < (id == TypeId::kDate ? 1e7 : 1e13)) {
    return make_number(number);
  }
  return call.Fail(MakeUnsupportedError(fmt::format(
      "comparison of a date or time column with the number {}, which is no date or time",
      FormatLiteral(number))));
}

// time_operand(text, scale) rounds `text` to `scale` fractional digits if it is a valid TIME.
Value RoundTimeText(const Invocation& call) {
  const std::optional<ParsedTime> time = ConvertToTime(call.arguments[0], call.context);
  if (!time || time->has_trailing_text) return call.arguments[0];
  const int scale = std::clamp<int64_t>(call.GetInt(1), 0, kMaxFractionalDigits);
  const int64_t rounded = RoundTime(time->value, scale);
  if (rounded == time->value || std::abs(rounded) > kMaxTime) return call.arguments[0];
  return Value::String(FormatValue(Value::Time(rounded), DataType::Temporal(TypeId::kTime, scale)));
}

DataType InferDateTime(const TypeInput& /*input*/) {
  return DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits);
}

Value ConvertDateTimeOperand(const Invocation& call) {
  return Value::FromDateTime(call.GetDateTime(0));
}

DataType InferTimestamp(const TypeInput& /*input*/) {
  return DataType::Temporal(TypeId::kTimestamp, kMaxFractionalDigits);
}

// timestamp_operand(local_time, is_last) gives the first or last TIMESTAMP that equals
// `local_time`, or any TIMESTAMP if none does.
Value ConvertTimestampOperand(const Invocation& call) {
  Value key = Value::FromDateTime({});
  ConvertToKeyValue(call.arguments[0], DataType::Temporal(TypeId::kDateTime), call.context, &key);
  const DateTime local = key.GetDateTime();
  // In these years, an offset could leave the range of dates.
  if (local.year == 0 || local.year == 9999) return Value::Timestamp(local);
  const TimeZone zone = call.context.time_zone;
  return Value::Timestamp(call.GetInt(1) != 0 ? zone.ConvertToLatestUtc(local)
                                              : zone.ConvertToUtc(local));
}

DataType InferWidestDecimal(const TypeInput& /*input*/) {
  return DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale);
}

// A second argument is the unconverted parameter, which unlike a literal must not be blank.
Value ConvertDecimalOperand(const Invocation& call) {
  if (call.size() > 1 && call.arguments[1].kind() == ValueKind::kString &&
      TrimWhitespace(call.GetString(1)).empty()) {
    call.Report(MakeTruncationError("DECIMAL", call.GetString(1)));
  }
  return Value::FromDecimal(ConvertToDecimal(call.arguments[0]));
}

// MySQL converts a DOUBLE to the type of a BIGINT column, so that it equals at most one integer.
// In exact_operand(number, is_signed), 2^63 stands for the highest signed one.
Value ConvertExactOperand(const Invocation& call) {
  const Value& number = call.arguments[0];
  if (number.GetDouble() == 0x1p63 && call.GetInt(1) != 0)
    return Value::FromDecimal(Decimal(INT64_MAX, 0));
  return Value::FromDecimal(std::abs(number.GetDouble()) < 0x1p53
                                ? ConvertToDecimal(number)
                                : Decimal(ConvertToInteger(number), 0));
}

Value FormatDateOperand(const Invocation& call) {
  return Value::String(FormatValue(call.arguments[0], GetLiteralType(call.arguments[0])));
}

// MySQL converts a binary literal to the character set of the column that it is compared with.
Value CheckUtf8Operand(const Invocation& call) {
  const std::string_view bytes = call.GetString(0);
  if (GetRepresentablePrefixSize(bytes, kDefaultCollation) == bytes.size())
    return call.arguments[0];
  return call.Fail(MakeError(errors::kImpossibleConversion,
                             "Cannot convert string x'{}' from binary to utf8mb4",
                             FormatHex(bytes.substr(0, 32))));
}

// convertible_text(text, sample) returns `text` if the character set of `sample` can hold it.
// The error depends on a third argument: the number of operands, or 0 for a parameter.
Value CheckConvertibleText(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  const Collation target = call.GetType(1).collation;
  if (GetRepresentablePrefixSize(text, target) == text.size()) return call.arguments[0];
  const int64_t operand_count = call.size() > 2 ? call.GetInt(2) : 2;
  return call.Fail(
      MakeError(operand_count == 0 ? errors::kImpossibleParameterConversion
                                   : GetCollationErrorCode(operand_count),
                "Illegal mix of collations: '{:.64}' cannot be converted from {} to {}", text,
                GetCollationInfo(call.GetType(0).collation).name, GetCollationInfo(target).name));
}

// GREATEST if `Sign` is 1, and LEAST if it is -1.
template <int Sign>
class ExtremeNode final : public Expression {
 public:
  ExtremeNode(Definition definition, ExpressionList operands, DataType date_type)
      : Expression(std::move(definition)),
        operands_(std::move(operands)),
        date_type_(std::move(date_type)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    Value extreme;
    Value extreme_date;
    int fractional_digits = 0;
    for (size_t i = 0; i < operands_.size(); ++i) {
      const Value& value = operands_[i]->Compute(row, context, scratch);
      if (value.is_null()) return value;
      if (!date_type_.HasDate()) {
        UpdateExtreme(value, type(), &extreme);
        continue;
      }
      const DataType& source = operands_[i]->type();
      Value text = value;
      ApplyConversion(source, Conversion::kText, context, &text);
      // A number counts as its text: 1024 is no date, although it is one in a comparison.
      Value date = source.IsNumeric() ? text : value;
      ApplyConversion(source, Conversion::kComparableDateTime, context, &date);
      if (!source.IsTemporal() && !date.is_null() && !context.Allows(date.GetDateTime()))
        date = Value::FromDate({});
      UpdateExtreme(date, date_type_, &extreme_date);
      // A parameter has the digits of its text, unless it is a prepared date or time.
      const bool is_parameter =
          operands_[i]->kind() == ExpressionKind::kParameter &&
          (!source.IsTemporal() || operands_[i]->label() == kLiteralParameterLabel);
      fractional_digits =
          std::max(fractional_digits,
                   GetFractionalDigits(is_parameter ? *MakeConstant(value) : *operands_[i]));
      if (source.IsString() && !ParseDateTime(value.GetString()))
        fractional_digits = kMaxFractionalDigits;
      UpdateExtreme(text, type(), &extreme);
    }
    // If the extreme is no valid date, the comparison of the texts decides.
    if (!extreme_date.is_null() && extreme_date.GetDateTime() != DateTime()) {
      const DateTime date = extreme_date.GetDateTime();
      extreme.SetString(FormatValue(
          date_type_.id == TypeId::kDate ? Value::FromDate(date) : Value::FromDateTime(date),
          DataType::Temporal(date_type_.id, fractional_digits)));
    }
    scratch = std::move(extreme);
    return scratch;
  }

 private:
  static void UpdateExtreme(const Value& value, const DataType& type, Value* extreme) {
    const int order = extreme->is_null() ? 1 : Sign * CompareValues(value, *extreme, type);
    // Of equal texts, GREATEST gives the last.
    if (order > 0 || (order == 0 && Sign > 0 && type.IsString())) *extreme = value;
  }

  ExpressionList operands_;
  // Set if dates are mixed with text or numbers. They compare as dates, and give text.
  DataType date_type_;
};

template <int Sign>
StatusOr<ExpressionPtr> BindExtreme(Definition definition) {
  DataType merged;
  DataType date_type;
  for (const ExpressionPtr& argument : definition.arguments) {
    merged = MergeTypes(merged,
                        argument->type().id == TypeId::kJson ? DataType::Text() : argument->type());
    if (argument->type().HasDate()) date_type = MergeTypes(date_type, argument->type());
  }
  if (merged.IsString()) {
    const DerivedCollation derived =
        DeriveCollation(definition.arguments, definition.function->GetName());
    merged.collation = derived.collation;
    definition.coercibility = derived.coercibility;
    if (date_type.id == TypeId::kTimestamp) date_type.id = TypeId::kDateTime;
  } else {
    date_type = DataType::Null();
  }
  if (merged.id == TypeId::kDecimal) merged.is_unsigned = false;
  ExpressionList operands;
  for (const ExpressionPtr& argument : definition.arguments) {
    operands.push_back(date_type.HasDate() ? argument : MakeWidenedOperand(argument, merged));
  }
  definition.type = merged.WithNullable(IsAnyNullable(definition.arguments));
  return std::make_shared<ExtremeNode<Sign>>(std::move(definition), std::move(operands),
                                             std::move(date_type));
}

constexpr Function kFunctions[] = {
    {FunctionId::kEqual, "=", "vv", BindComparison<RelationNode<std::equal_to<>>>},
    {FunctionId::kNotEqual, "<> !=", "vv", BindComparison<RelationNode<std::not_equal_to<>>>},
    {FunctionId::kLess, "<", "vv", BindComparison<RelationNode<std::less<>>>},
    {FunctionId::kLessOrEqual, "<=", "vv", BindComparison<RelationNode<std::less_equal<>>>},
    {FunctionId::kGreater, ">", "vv", BindComparison<RelationNode<std::greater<>>>},
    {FunctionId::kGreaterOrEqual, ">=", "vv", BindComparison<RelationNode<std::greater_equal<>>>},
    {FunctionId::kNullSafeEqual, "<=>", "vv", BindComparison<NullSafeEqualNode>},
    {FunctionId::kBetween, "between", "vvv", BindComparison<BetweenNode>},
    {FunctionId::kIn, "in", "vv|v*", BindComparison<InNode>},
    // The conversions that MakeCoercedCall() adds.
    {FunctionId::kYearOperand, "year_operand", "v", InferDouble, ConvertYearOperand},
    {FunctionId::kDatetimeOperand, "datetime_operand", "D", InferDateTime, ConvertDateTimeOperand},
    {FunctionId::kTimestampOperand, "timestamp_operand", "vi", InferTimestamp,
     ConvertTimestampOperand, Function::kNeverNull},
    {FunctionId::kDecimalOperand, "decimal_operand", "N|v", InferWidestDecimal,
     ConvertDecimalOperand},
    {FunctionId::kExactOperand, "exact_operand", "fi", InferWidestDecimal, ConvertExactOperand,
     Function::kNeverNull},
    {FunctionId::kDateText, "date_text", "d", InferVarchar<26>, FormatDateOperand},
    {FunctionId::kUtf8Operand, "utf8_operand", "s", InferFirstType, CheckUtf8Operand,
     Function::kNeverNull},
    {FunctionId::kConvertibleText, "convertible_text", "xv|i", InferFirstType, CheckConvertibleText,
     Function::kNeverNull},
    {FunctionId::kJsonOperand, "json_operand", "q",
     [](const TypeInput&) { return DataType::Json(); },
     [](const Invocation& call) { return call.arguments[0]; }, Function::kNeverNull},
    {FunctionId::kTimeItem, "time_item", "v", InferFirstType, CheckTimeItem},
    {FunctionId::kTemporalNumber, "temporal_number", "vv", InferWidestDecimal, CheckTemporalNumber,
     Function::kAcceptsNull},
    {FunctionId::kTimeOperand, "time_operand", "xi",
     [](const TypeInput&) { return DataType::Text(); }, RoundTimeText},
    {FunctionId::kLike, "like", "ss|x", InferBoolean, Like, Function::kNeverNull},
    {FunctionId::kStrcmp, "strcmp", "ss", InferInteger, CompareTexts, Function::kNeverNull},
    {FunctionId::kInterval, "interval", "nn|n*", InferInteger, FindInterval,
     Function::kAcceptsNull | Function::kNeverNull},
    {FunctionId::kGreatest, "greatest", "vv|v*", BindExtreme<1>},
    {FunctionId::kLeast, "least", "vv|v*", BindExtreme<-1>},
};

}  // namespace

Status MakeLikeLimitError() {
  return MakeError(errors::kMatchTimeout,
                   "The LIKE pattern needs too many steps to match this text.");
}

std::span<const Function> GetComparisonFunctions() { return kFunctions; }

}  // namespace twinleaf::expression
