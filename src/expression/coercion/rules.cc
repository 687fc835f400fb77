// The table of coercion rules. Each entry is {functions, condition, action}; see rule.h.

#include <algorithm>

#include "base/errors.h"
#include "expression/call_cost.h"
#include "expression/coercion/casts.h"
#include "expression/coercion/coercion.h"
#include "expression/coercion/rule.h"
#include "expression/migrations/stored_definitions.h"
#include "expression/operands/comparand.h"
#include "expression/operands/operand_traits.h"
#include "types/latin1.h"
#include "types/temporal.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;
using Operand = const ExpressionPtr&;

constexpr FunctionSet kAllFunctions = ~FunctionSet{};
constexpr FunctionSet kComparisons = kRelations | FunctionSet{kBetween, kIn};

constexpr auto HasTypeId(TypeId id) {
  return Predicate([=](Operand operand) { return operand->type().id == id; });
}
constexpr auto HasProperty(unsigned mask) {
  return Predicate([=](Operand operand) { return operand->HasAny(mask); });
}
constexpr auto IsCallOf(FunctionSet functions) {
  return Predicate([=](Operand operand) { return operand->IsCall(functions); });
}
// Tests a parameter as the client sent it, without the cast to its derived type.
constexpr auto WasSentAs(auto test) {
  return Predicate([=](Operand operand) { return test(RemoveParameterCast(operand)); });
}

// The types of operands.
constexpr Predicate kIsNumber(IsNumber);
constexpr Predicate kIsInteger([](Operand operand) { return operand->type().IsInteger(); });
constexpr Predicate kIsUnsigned([](Operand operand) { return operand->type().is_unsigned; });
constexpr Predicate kIsDouble(IsDouble);
constexpr Predicate kIsText(IsText);
constexpr Predicate kIsPlainText(IsPlainText);
constexpr Predicate kIsBinary(IsBinary);
constexpr Predicate kIsLatin1([](Operand operand) { return IsLatin1(operand->type().collation); });
constexpr Predicate kIsJson(IsJson);
constexpr Predicate kIsTemporal(IsTemporal);
constexpr Predicate kIsTime(IsTime);
constexpr Predicate kHasDate(HasDate);
constexpr auto kIsYear = HasTypeId(TypeId::kYear);
constexpr auto kIsBigInt = HasTypeId(TypeId::kBigInt);

// The origins of operands.
constexpr Predicate kIsColumn(IsColumn);
constexpr Predicate kIsConstant(IsConstant);
constexpr Predicate kIsLiteral(DependsOnlyOnLiterals);
constexpr Predicate kIsLeaf([](Operand operand) { return operand->arguments().empty(); });
constexpr Predicate kIsComputed([](Operand operand) {
  return operand->kind() == ExpressionKind::kCall || operand->kind() == ExpressionKind::kCast;
});
constexpr Predicate kIsChoice(IsChoice);
constexpr Predicate kIsParameter(IsPreparedParameter);
constexpr Predicate kHasParameter(HasPreparedParameter);
// A parameter whose value has another type than the derived one.
constexpr Predicate kIsMistyped([](Operand operand) {
  return RemoveParameterCast(operand) != operand;
});
constexpr Predicate kIsDateUnit([](Operand unit) {
  return IsDateUnit(unit->constant().GetString());
});
// A text whose value decides whether it has a date.
constexpr auto kIsDateOrTimeText = kIsText && (kIsChoice || IsCallOf({kAddtime, kSubtime}));
// A text whose number can differ from the one that it spells, as for an ENUM that IF chooses.
constexpr auto kHasOwnNumber =
    kIsText && Predicate([](Operand text) {
      return MakeFunctionSpecificOperand(text, Conversion::kDouble) != nullptr;
    });
// Beside text, a number is a DOUBLE. A column stays exact, as in a lookup through its index.
constexpr auto kIsNumberWithoutIndex = kIsNumber && !kIsColumn && Predicate([](Operand number) {
                                         return number->kind() != ExpressionKind::kOuterReference;
                                       });

constexpr Predicate kIsStored([](const Call& call) { return call.is_stored; });

// A TIME compares with text as text, except for a TIME column with a constant that no function
// computes from a parameter.
constexpr auto kComparesTimeAsText =
    First(kIsTime) && ((First(!kIsColumn) && Any(kItems, kIsText)) ||
                       Any(kItems, kIsText && (!kIsConstant || (kHasParameter && !kIsLeaf))));

// Returns a cast that calls the internal `function`.
auto WrapIn(FunctionId function) {
  return [function](Operand operand) { return MakeCall(function, {operand}); };
}
auto CastTo(const DataType& type) {
  return [type](Operand operand) { return MakeCast(operand, type); };
}

StatusOr<ExpressionPtr> CheckDateConstant(Operand text) {
  const Value constant = EvaluateShortConstant(*text);
  if (constant.is_null() || ParseDateTime(constant.GetString())) return text;
  return MakeDateLiteralError(constant.GetString());
}

bool IsComparedPosition(const Call& call, size_t index) {
  return index == 0 || kItems(call, index);
}

ExpressionList ListOperands(const Call& call, Position position) {
  ExpressionList operands;
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    if (position(call, i)) operands.push_back(call.arguments[i]);
  }
  return operands;
}

// Casts each operand at `position` that passes `test` to text. The cast outranks a literal, so it
// must have the collation that the compared texts have without it.
Action CastToComparedText(Position position, const OperandTest& test) {
  return [=](Call& call) {
    const Collation collation = DeriveComparisonCollation(ListOperands(call, IsComparedPosition));
    return Cast(position, test,
                [collation](Operand operand) { return CastToCollation(operand, collation); })(call);
  };
}

Status CheckComparedCollations(const Call& call) {
  const ExpressionList compared = ListOperands(call, IsComparedPosition);
  if (std::ranges::any_of(compared, kIsNumber || kIsJson)) return OkStatus();
  return DeriveCollation(compared, GetFunctionName(call.function)).conflict;
}

Status CheckRegexCharacterSets(const Call& call) {
  const auto texts = std::span(call.arguments).first(call.function == kRegexpReplace ? 3 : 2);
  const auto text = std::ranges::find_if(texts, kIsText && !kIsBinary);
  if (text == texts.end() || std::ranges::none_of(texts, IsBinary)) return OkStatus();
  return MakeError(errors::kRegexCharacterSetMismatch,
                   "Character set 'binary' cannot be used in conjunction with '{}' in call to {}.",
                   GetCollationInfo((*text)->type().collation).name,
                   GetFunctionName(call.function));
}

// MySQL's own errors, and the mixes of types for which its answer depends on the function that
// computes each operand.
std::vector<Rule> MakeValidationRules() {
  constexpr auto kIsNew = !kIsStored;
  constexpr Predicate kHasScale([](Operand operand) { return operand->type().scale > 0; });
  return {
      {kAllFunctions, kIsStored, KeepStoredCallValid},
      {{kStrcmp},
       kIsNew && Any(kIsConstant) && Any(kIsColumn && (kIsTemporal || kIsBigInt || kIsYear)),
       Refuse("STRCMP() of a constant and a BIGINT, date or time column; apply CAST()")},
      // MySQL returns the constant as it has converted it for the comparison.
      {{kNullif},
       kIsNew && First(kIsLiteral) && Second(kIsColumn) &&
           ((First(kIsNumber) && Second(kIsTemporal)) || (First(kHasDate) && Second(kIsTime))),
       Refuse("NULLIF() of a constant and a date or time column of another type; apply CAST()")},
      {kRelations | FunctionSet{kNullif, kStrcmp}, kIsNew && Any(kHasDate),
       Cast(kEach, kIsText && !HasProperty(~0U), CheckDateConstant)},
      {{kIn},
       kIsNew && First(kIsText) && Any(kHasDate) && Any(kIsTime || kIsNumber),
       Refuse("text IN a list that has both a date and a time or number; apply CAST()")},
      {{kBetween},
       kIsNew && First(kIsColumn && kIsTime) && Any(kIsText) && Any(kIsJson && kIsConstant),
       Refuse("a TIME column BETWEEN a text and a JSON constant; apply CAST()")},
      {{kBetween, kIn, kSimpleCase}, kIsNew, CheckComparedCollations},
      {kRegexFunctions, kIsNew, CheckRegexCharacterSets},
      {{kBin, kConv, kOct},
       kIsNew && First(kIsTemporal),
       Refuse("a date or time in BIN(), CONV() or OCT(); apply CAST()")},
      {{kTimediff},
       kIsNew && Any(kHasDate) && Any(kIsNumber),
       Refuse("TIMEDIFF() of a date and a number; apply CAST()")},
      {kExtremeFunctions, kIsNew && Any(kHasDate) && Any(kIsNumber && kHasScale),
       Refuse("GREATEST or LEAST of a date and a number with a fraction; apply CAST()")},
      {{kAddtime, kSubtime, kTimestamp},
       kIsNew && Any(kItems, kHasDate),
       Refuse("a date as the second argument of ADDTIME, SUBTIME or TIMESTAMP; apply CAST()")},
      {{kIn, kSimpleCase},
       Any(kItems, kIsNumber) && Any(kItems, kIsText) && First(kHasOwnNumber),
       Replace(CompareItemsSeparately)},
  };
}

Conversion GetSignatureConversion(const Call& call, size_t index) {
  return static_cast<Conversion>(
      Signature(FindFunction(call.function)->signature).GetLetter(index));
}

bool IsJsonPosition(const Call& call, size_t index) {
  const Conversion conversion = GetSignatureConversion(call, index);
  return conversion == Conversion::kJson || conversion == Conversion::kToJson;
}

// Makes the result text again, in the collation of the first argument.
Status DeclareResultAsText(Call& call) {
  call.result_cast = [type = call.arguments[0]->type()](Operand bytes) {
    return MakeCall(kBlobText, {bytes, MakeConstant(Value::String(""), type)});
  };
  return OkStatus();
}

// A BLOB parameter in a text context has the collation of text, but some functions read its bytes.
std::vector<Rule> MakeBlobParameterRules() {
  constexpr Predicate kIsBlob(CanReturnBlob);
  constexpr FunctionSet kTextComparisons = kComparisons | FunctionSet{kLike};
  const Action read_bytes = Cast(kEach, kIsBlob, CastBlobToBytes);
  return {
      {{kLeft, kRight, kSubstring, kReverse, kLpad, kRpad, kInsert},
       First(kIsBlob),
       ApplyEach({{kAlways, DeclareResultAsText}, {kAlways, read_bytes}})},
      {{kLength, kCharLength, kBitLength, kAscii, kOrd, kHex, kToBase64, kMd5, kSha1, kSha2, kCrc32,
        kAesEncrypt, kAesDecrypt, kBinToUuid, kInet6Ntoa},
       kAlways,
       read_bytes},
      {{kInstr, kLocate, kReplace}, Any(kIsBinary), read_bytes},
      {kJsonFunctions, kAlways, Cast(IsJsonPosition, kIsBlob, CastBlobToBytes)},
      {kTextComparisons, Any(kIsText && kIsLatin1), read_bytes},
      {kTextComparisons, kAlways,
       Cast(kEach, IsCallOf({kBlobParameter}) && kIsBlob,
            [](Operand blob) {
              return MakeParameter(blob->arguments()[0]->index(), blob->type());
            })},
  };
}

// Returns whether argument `index` must be a date without a zero part.
bool IsCompleteDatePosition(const Call& call, size_t index) {
  if (call.function == kDateAdd || call.function == kDateSub) return index == 0;
  return GetSignatureConversion(call, index) == Conversion::kDateTime;
}

StatusOr<ExpressionPtr> RefuseMistypedParameter(Operand parameter, const Call& call) {
  return MakeUnsupportedError(
      fmt::format("'{}' of a {} and a parameter of another type; apply CAST()",
                  GetFunctionName(call.function), GetTypeName(parameter->type())));
}

// The sum stays a TIME if its first operand is a parameter with another type.
StatusOr<ExpressionPtr> CastSumToTime(Operand sum) {
  return IsTime(sum) ? sum : MakeCall(kParameterTimeSum, {CastToTime(sum)});
}

// MySQL does not convert a parameter between a date, a TIME and a number as it converts a literal.
// It reinterprets the fields, and returns values such as '0000-00-00 100:00:01'.
std::vector<Rule> MakeTemporalParameterRules() {
  constexpr auto kIsTemporalParameter = kIsTemporal && WasSentAs(kIsParameter);
  constexpr auto kIsTimeParameter = kIsTemporalParameter && WasSentAs(kIsTime);
  constexpr auto kIsDateParameter = kIsTemporalParameter && WasSentAs(kHasDate);
  constexpr auto kIsOtherParameter = kIsTemporalParameter && WasSentAs(!kIsTemporal);
  const Action refuse_time = Refuse(kTimeParameterAsDate);
  return {
      {{kAddtime, kSubtime}, First(kIsTime), CastResult(CastSumToTime)},
      {{kBitwiseAnd, kBitwiseOr, kBitwiseXor},
       Any(kIsTemporalParameter),
       Refuse("a bit operation on a date or time with a parameter")},
      {{kDateAdd, kDateSub},
       First(kIsTimeParameter && kIsTime) && Any(kLast, kIsDateUnit),
       refuse_time},
      // The TIME gets the zero date, to which no interval can be added.
      {{kDateAdd, kDateSub},
       kAlways,
       Cast(kFirst, kIsTimeParameter && kHasDate,
            [](Operand /*time*/) {
              return MakeConstant(Value::Null(),
                                  DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits));
            })},
      {kAllFunctions, Any(kHasDate && kIsTimeParameter), refuse_time},
      {{kBetween, kIn},
       (First(kIsTimeParameter) && Second(kHasDate)) ||
           (First(kHasDate) && Any(kItems, kIsTimeParameter)),
       refuse_time},
      {{kExtract}, Second(kIsTimeParameter) && First(kIsDateUnit), refuse_time},
      {kBranchingFunctions | kCoalescingFunctions | kExtremeFunctions |
           FunctionSet{kBetween, kTimestamp},
       Any(kIsTime && kIsDateParameter),
       Refuse("a parameter with a date in place of a TIME; apply TIME()")},
      {kExtremeFunctions, kAlways, Cast(kEach, kIsOtherParameter, RefuseMistypedParameter)},
      {{kDivide, kIntegerDivide},
       kAlways,
       Cast(kEach, kIsOtherParameter && HasTypeId(TypeId::kDate) && WasSentAs(!kIsInteger),
            RefuseMistypedParameter)},
      {kAllFunctions, Any(kIsDateParameter),
       Cast(IsCompleteDatePosition, kIsDateParameter, WrapIn(kCompleteDate))},
  };
}

ExpressionPtr CastToCollationOfPeer(Operand parameter, const Call& call) {
  const Collation collation = call.arguments[1]->type().collation;
  return GetCollationInfo(parameter->type().collation).character_set ==
                 GetCollationInfo(collation).character_set
             ? CastToCollation(parameter, collation)
             : parameter;
}

StatusOr<ExpressionPtr> NegateUnsigned(const Call& call) {
  TL_ASSIGN_OR_RETURN(ExpressionPtr negated,
                      MakeCall(kSubtract, {MakeConstant(Value::Int(0)), call.arguments[0]}));
  return MakeCast(std::move(negated), DataType::BigInt());
}

StatusOr<ExpressionPtr> CompareAsNotNull(const Call& call) {
  TL_ASSIGN_OR_RETURN(ExpressionPtr is_equal, MakeCoercedCall(kEqual, call.arguments));
  return MakeCall(kIsTrue, {std::move(is_equal)});
}

bool IsResultPosition(const Call& call, size_t index) {
  return IsResultArgument(call.function, index, call.arguments.size());
}

// Makes `choice` return its text parameters as the client sent them.
StatusOr<ExpressionPtr> KeepTextResults(Operand choice) {
  Call call{choice->function_id(), choice->arguments()};
  TL_RETURN_IF_ERROR(Cast(IsResultPosition, WasSentAs(kIsText), RemoveParameterCast)(call));
  return MakeCall(call.function, std::move(call.arguments));
}

// Returns whether the result that gives the parameters their type is a date or time.
bool DerivesTemporalResults(const Call& call) {
  const ExpressionList results = ListOperands(call, IsResultPosition);
  const auto typed = std::ranges::find_if_not(results, HasPreparedParameter);
  return typed != results.end() && IsTemporal(*typed);
}

// As text, a parameter of such a type shows fractional seconds only if it has some.
StatusOr<ExpressionPtr> RemoveZeroFraction(Operand parameter, const Call& call) {
  const DataType type =
      DataType::Varchar(0, DeriveComparisonCollation(ListOperands(call, IsResultPosition)));
  return MakeCall(kReplace, {parameter, MakeConstant(Value::String(".000000"), type),
                             MakeConstant(Value::String(""), type)});
}

// Some functions read a parameter without the cast to its derived type.
std::vector<Rule> MakeMistypedParameterRules() {
  constexpr auto kIsNumericChoice = kIsChoice && kIsNumber && kHasParameter;
  return {
      {kAllFunctions, Any(kIsNumericChoice),
       Cast(IsCompleteDatePosition, kIsNumericChoice, KeepTextResults)},
      {{kUnixTimestamp}, kAlways, Cast(kFirst, kIsNumericChoice, KeepTextResults)},
      {kBranchingFunctions | kCoalescingFunctions,
       Any(IsResultPosition, kIsText) && Predicate(DerivesTemporalResults),
       Cast(IsResultPosition, kIsTemporal && kIsParameter, RemoveZeroFraction)},
      {{kAdd, kSubtract, kMultiply, kModulo, kIntegerDivide},
       Any(kIsYear),
       Cast(kEach, kIsMistyped,
            [](Operand parameter) {
              return MakeCast(RemoveParameterCast(parameter),
                              DataType::BigInt(/*is_unsigned=*/true));
            })},
      {{kDivide},
       Any(kIsYear),
       Cast(kLast, kIsMistyped,
            [](Operand parameter) { return CastToWidestDecimal(RemoveParameterCast(parameter)); })},
      {kRelations | FunctionSet{kBetween}, Any(kIsColumn),
       Cast(kEach, kIsUnsigned && kIsMistyped && WasSentAs(kIsText),
            [](Operand parameter) {
              return MakeCall(kBitOperand, ExpressionList(2, RemoveParameterCast(parameter)));
            })},
      {{kBin, kConv, kOct}, kAlways, Cast(kFirst, WasSentAs(kIsText), RemoveParameterCast)},
      {{kTime}, kAlways, Cast(kFirst, kIsParameter, CastToTime)},
      {{kAddtime, kSubtime, kTimediff}, kAlways, Cast(kEach, kAlways, RemoveParameterCast)},
      {{kNullif},
       Any(kIsYear) || First(HasTypeId(TypeId::kDecimal)),
       Cast(kFirst, WasSentAs(kIsText), RemoveParameterCast)},
      {{kNullif},
       kAlways,
       Cast(kFirst, kIsTemporal && WasSentAs(kIsNumber),
            [](Operand parameter) { return CastToText(RemoveParameterCast(parameter)); })},
      {{kNullif}, kAlways, Cast(kFirst, kIsTemporal && WasSentAs(!kIsTime), RemoveParameterCast)},
      {{kNullif},
       Second(kIsText && !kIsConstant),
       Cast(kFirst, kIsText && kIsParameter, CastToCollationOfPeer)},
      {{kUnixTimestamp},
       kAlways,
       Cast(kFirst, kIsTemporal && WasSentAs(!kIsTemporal), RemoveParameterCast)},
      {{kNegate}, First(kIsUnsigned && WasSentAs(kIsParameter)), Replace(NegateUnsigned)},
      // Such a parameter is not NULL, even if its cast is.
      {{kNullSafeEqual}, Any(kIsMistyped), Replace(CompareAsNotNull)},
  };
}

bool CanReturnPlainDate(Operand operand) {
  return operand->type().id == TypeId::kDateTime &&
         operand->IsCall(kBranchingFunctions | kCoalescingFunctions) &&
         std::ranges::none_of(operand->arguments(), IsTime) &&
         std::ranges::any_of(operand->arguments(), HasTypeId(TypeId::kDate));
}

// For DAY_HOUR and its relatives, most functions give only their time of day.
bool KeepsDayAsTime(Operand date) {
  if (IsChoice(date))
    return std::ranges::any_of(date->arguments(), kHasDate && Predicate(KeepsDayAsTime));
  return date->kind() == ExpressionKind::kSubquery ||
         (date->arguments().empty() && !IsConstant(date) && !date->HasAny(kVolatile)) ||
         IsPreparedParameter(date) || IsTemporalSum(date) || date->IsCall(kStrToDate);
}

// A parameter has six fractional digits only if it is parsed from text.
ExpressionPtr CastFieldOperandToText(Operand operand) {
  if (IsTemporal(operand) && IsPreparedParameter(operand))
    return CastToText(MakeParameter(operand->index(), DataType::Temporal(operand->type().id)));
  const bool is_parsed = IsTemporal(operand) && IsText(RemoveParameterCast(operand));
  return CastToText(is_parsed ? operand->arguments()[0] : operand);
}

std::vector<Rule> MakeFunctionRules() {
  constexpr FunctionSet kChoosingFunctions = kBranchingFunctions | kCoalescingFunctions;
  constexpr FunctionSet kByteFunctions = {kAesDecrypt, kAesEncrypt, kAscii, kCrc32, kHex,
                                          kMd5,        kOrd,        kSha1,  kSha2,  kToBase64};
  constexpr Predicate kIsDayTimeUnit(
      [](Operand unit) { return unit->constant().GetString().starts_with("day_"); });
  constexpr Predicate kHasDateArgument(
      [](Operand call) { return std::ranges::any_of(call->arguments(), HasDate); });
  return {
      {kRelations | kChoosingFunctions | kExtremeFunctions |
           FunctionSet{kAdd, kSubtract, kMultiply, kDivide, kModulo, kBetween},
       Any(HasProperty(kNeedsSession)), WidenVariables},

      // These functions read an argument as a date or time by its type alone.
      {{kDateAdd, kDateSub, kUnixTimestamp},
       kAlways,
       Cast(kFirst, kIsDateOrTimeText, WrapIn(kDateText))},
      {{kTimediff},
       Any(Predicate(CanReturnPlainDate)),
       Cast(kEach, HasTypeId(TypeId::kDate), CastTo(DataType::Temporal(TypeId::kDateTime)))},
      {{kExtract},
       First(!kIsDateUnit && !kIsDayTimeUnit),
       Cast(kLast, kIsChoice && ((kIsText && kHasDateArgument) || (kHasDate && kHasParameter)),
            CastToTime)},
      {{kExtract},
       First(kIsDayTimeUnit),
       Cast(kLast, kHasDate && !Predicate(KeepsDayAsTime), CastToTime)},

      // The argument of a hash function gets a binary collation, which that call then matches by.
      {{kMd5, kSha1, kSha2},
       kAlways,
       Cast(kFirst,
            IsCallOf({kRegexpReplace, kRegexpSubstr, kGreatest, kLeast}) && kIsText && !kIsBinary,
            CastArgumentsToBinaryCollation)},
      // latin1 is held as UTF-8, so it needs a conversion wherever it meets bytes.
      {kByteFunctions, kAlways,
       Cast(kEach, kIsLatin1, CastTo(DataType::Varchar(kLongTextLength, Collation::kBinary)))},
      {~(kByteFunctions | kJsonFunctions), Any(kIsLatin1) && Any(kIsBinary), UnifyLatin1AndBytes},

      // In the hour that a time zone repeats, local times have another order than instants.
      {kExtremeFunctions, kAlways, Cast(kEach, HasTypeId(TypeId::kTimestamp), CastToLocalTime)},
      {~kChoosingFunctions, kAlways,
       Cast(kEach, HasTypeId(TypeId::kTimestamp), ConvertComputedTimestamp)},

      {{kAnd, kOr, kXor, kNot, kIsTrue, kIsFalse}, kAlways, Cast(kEach, kIsJson, CastJsonToTruth)},
      {{kAbs, kCeiling, kFloor, kFormat, kNegate, kRound, kTruncate},
       kAlways,
       Cast(kFirst, kIsTemporal, CastToScaledDouble)},
      {{kHex}, kAlways, Cast(kFirst, kIsNumber && (kIsChoice || kIsDouble), CastToBits)},
      {{kHex}, kAlways, Cast(kFirst, kIsTemporal, CastToText)},
      {{kField}, !Any(kIsNumber), Cast(kEach, kIsJson || kIsTemporal, CastFieldOperandToText)},
      {{kField}, All(kEach, kIsInteger), Cast(kItems, kAlways, MatchSignedness)},
  };
}

// MySQL converts some items to the type of the column that they are compared with. The steps of
// this struct do that if the first argument is such a column.
struct ColumnSteps {
  // A constant is read as a YEAR column would store it.
  Step years = {
      First(kIsColumn && kIsYear),
      Cast(kItems, kIsConstant && !kIsJson && (kIsLiteral || !HasProperty(kUsesParameters)),
           WrapIn(kYearOperand))};
  // A DOUBLE equals at most one BIGINT.
  Step doubles = {First(kIsColumn && kIsBigInt) && All(kItems, kIsConstant),
                  Cast(kItems, kIsDouble, [](Operand number, const Call& call) {
                    const bool is_signed = !call.arguments[0]->type().is_unsigned;
                    return MakeCall(kExactOperand, {number, MakeConstant(Value::Bool(is_signed))});
                  })};
  Step binary_literals = {First(kIsColumn && kIsText && !kIsBinary),
                          Cast(kItems, kIsBinary&& kIsLeaf&& kIsLiteral, WrapIn(kUtf8Operand))};
  Step temporal_numbers = {
      First(kIsColumn && kIsTemporal),
      Cast(kItems, kIsNumber&& kIsConstant, [](Operand number, const Call& call) {
        const DataType type = call.arguments[0]->type().WithNullable(true);
        return MakeCall(kTemporalNumber, {number, MakeConstant(Value::Null(), type)});
      })};
  // A text is rounded to the scale of a TIME column.
  Step time_texts = {First(kIsColumn && kIsTime),
                     Cast(kItems, kIsPlainText&& kIsLiteral, [](Operand text, const Call& call) {
                       const Value scale = Value::Int(call.arguments[0]->type().scale);
                       return MakeCall(kTimeOperand, {text, MakeConstant(scale)});
                     })};
};

// For a constant that is no text beside a TIME column. A TIME literal keeps its digits.
ExpressionPtr CastToTimeColumn(Operand constant, const Call& call) {
  const uint8_t scale = call.arguments[0]->type().scale;
  constexpr auto kIsRounded = kIsLiteral && ((kIsTime && kIsComputed) || kIsNumber || kHasDate);
  if (constant->type().scale > scale && kIsRounded(constant))
    return MakeCast(constant, DataType::Temporal(TypeId::kTime, scale));
  constexpr auto kKeepsDate = kHasParameter && (kIsComputed || HasTypeId(TypeId::kDate));
  return HasDate(constant) && !kKeepsDate(constant) ? CastToTime(constant) : constant;
}

// Beside a date parameter, a YEAR counts as the date YYYY-00-00. Returns a number that has the
// same order among years as `parameter`.
StatusOr<ExpressionPtr> CastToYearOrder(Operand parameter) {
  TL_ASSIGN_OR_RETURN(ExpressionPtr year, MakeCall(kYear, {RemoveParameterCast(parameter)}));
  return MakeCall(kAdd, {std::move(year), MakeConstant(Value::Double(0.5))});
}

// Converts the operands of `first relation last` for the type and origin of `first`.
Action MakeRelationAction(const ColumnSteps& column) {
  // NULLIF returns its first argument, so that must keep its value.
  constexpr Predicate kIsRelation([](const Call& call) { return call.function != kNullif; });
  // The cast converts the chosen operand, which can have another type than the result.
  constexpr Predicate kChoosesNumber([](Operand date) {
    return MakeFunctionSpecificOperand(date, Conversion::kComparableDecimal) != nullptr;
  });
  return ApplyEach({
      {kComparesTimeAsText, Cast(kFirst, kAlways, CastToText)},
      {kIsRelation && Second(kHasDate && !kIsConstant),
       Cast(kFirst, kIsDateOrTimeText && !kIsConstant,
            CastTo(DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits)))},
      {kIsRelation && Second(kHasDate),
       Cast(kFirst, (kIsParameter && kIsTime) || (kHasParameter && kIsConstant && kIsText),
            WrapIn(kDatetimeOperand))},
      {kIsRelation && Second(kIsNumber),
       Cast(kFirst, kIsTemporal && !kIsMistyped && kChoosesNumber,
            CastTo(DataType::Numeric(kMaxDecimalPrecision, kMaxFractionalDigits)))},
      {kIsRelation && Second(kIsNumber), Cast(kFirst, kHasOwnNumber, CastToDouble)},
      column.binary_literals,
      column.doubles,
      column.temporal_numbers,
      {First(kIsColumn && kIsTime), Cast(kLast, kIsConstant, CastToTimeColumn)},
      column.time_texts,
      {kIsRelation && Second(kIsPlainText), Cast(kFirst, kIsNumberWithoutIndex, CastToDouble)},
      {First(kIsColumn && kIsTime) && Second(kIsJson && kIsLiteral),
       Refuse("comparison of a TIME column with a JSON constant")},
      {First(kIsColumn && kIsBigInt), Cast(kLast, kIsJson && kIsLiteral, CastToWidestDecimal)},
      {First(kIsYear && !kIsConstant) && Second(kIsTemporal && !kIsConstant),
       Refuse("comparison of a YEAR column with a date or time; apply YEAR()")},
      {First(kIsColumn && kIsYear),
       Cast(kLast, WasSentAs(kIsParameter && kHasDate), CastToYearOrder)},
      column.years,
  });
}

// All three operands compare in one type.
Action MakeBetweenAction(const ColumnSteps& column) {
  return ApplyEach({
      column.years,
      column.doubles,
      {All(kItems, kIsText), ApplyEach({column.binary_literals})},
      column.temporal_numbers,
      {Any(kIsNumber), Cast(kEach, kIsJson, CastToDouble)},
      {kAlways, Cast(kEach, kIsJson, CastToText)},
      {Any(kItems, kIsPlainText), Cast(kFirst, kIsNumberWithoutIndex, CastToDouble)},
      {First(kIsNumber) && Any(kItems, kIsDouble), Cast(kItems, kAlways, CastToDouble)},
      {First(!kIsNumber) && Any(kIsNumber),
       ApplyFirst({
           {!(First(kIsColumn && kIsTemporal) && Any(kItems, kIsConstant)),
            Cast(kEach, kAlways, CastToDouble)},
           {Any(kItems, !kIsConstant),
            Refuse("a date or time BETWEEN a constant and a column with a number")},
       })},
      {!Any(kIsNumber),
       ApplyFirst({
           {Any(kHasDate), Cast(kFirst, !kHasDate, WrapIn(kDatetimeOperand))},
           {First(kIsText) || kComparesTimeAsText, CastToComparedText(kEach, kIsTime)},
       })},
      column.time_texts,
  });
}

// Each item has its own comparison type, except that a date makes all texts dates, and JSON can
// make all items JSON.
Action MakeInAction(const ColumnSteps& column) {
  constexpr auto kHasOneComparisonType =
      First(kIsDouble || HasTypeId(TypeId::kBit)) || !Any(kItems, kIsNumber || kIsMistyped);
  const Action convert_texts = ApplyEach({
      {All(kItems, kIsPlainText), Cast(kFirst, kIsNumberWithoutIndex, CastToDouble)},
      {First(!kIsColumn) || Any(kItems, !kIsConstant), Cast(kFirst, kIsTime, CastToText)},
      column.time_texts,
      {First(kIsTime), Cast(kItems, kAlways, WrapIn(kTimeItem))},
      {All(kItems, kIsConstant), ApplyEach({column.years})},
  });
  const Action convert_items = ApplyEach({
      {Any(kItems, kIsNumber) && !Any(kItems, kIsText), Cast(kFirst, kHasOwnNumber, CastToDouble)},
      column.doubles,
      {!Any(kItems, kHasDate), ApplyEach({column.binary_literals})},
      column.temporal_numbers,
      {Any(kItems, kHasDate), Cast(kFirst, kIsText, WrapIn(kDatetimeOperand))},
      {!All(kItems, kIsConstant && (kIsInteger || HasTypeId(TypeId::kNull))),
       Cast(kItems, kIsInteger, MatchSignedness)},
      {First(kIsPlainText), Cast(kItems, kIsNumberWithoutIndex, CastToDouble)},
      {First(kIsText), CastToComparedText(kItems, kIsTime)},
      {All(kItems, kIsText), convert_texts},
      {Any(kItems, kHasDate) && All(kItems, kIsConstant && (!kIsNumber || kIsDouble)),
       ApplyEach({column.years})},
  });
  return ApplyFirst({
      {First(!kIsJson) && Any(kItems, kIsJson) && kHasOneComparisonType,
       Cast(kFirst, kAlways, WrapIn(kJsonOperand))},
      {kAlways, convert_items},
  });
}

// CASE compares a JSON value as a number or as its text, with the quotes of a string.
Action MakeCaseAction() {
  return ApplyEach({
      {Any(kItems, kIsNumber) && !Any(kItems, kIsText), Cast(kFirst, kHasOwnNumber, CastToDouble)},
      {kAlways, Cast(kItems, kIsInteger, MatchSignedness)},
      {First(kIsText), Cast(kItems, kIsTemporal && WasSentAs(kIsText), RemoveParameterCast)},
      {First(kIsText), CastToComparedText(kItems, kHasDate)},
      {First(kIsPlainText), Cast(kItems, kIsNumber, CastToDouble)},
      {First(kIsNumber), Cast(kItems, kIsJson, CastToDouble)},
      {kAlways, Cast(kItems, kIsJson, CastToText)},
      {First(kIsJson) && Any(kItems, kIsNumber) &&
           Any(kItems, !kIsNumber && !HasTypeId(TypeId::kNull)),
       Refuse("CASE of a JSON value with both numbers and other types")},
      {Any(kItems, kIsNumber), Cast(kFirst, kIsJson, CastToDouble)},
      {kAlways, Cast(kFirst, kIsJson, CastToText)},
  });
}

StatusOr<ExpressionPtr> CastTemporalResultToText(Operand result) {
  return IsTemporal(result) || kIsYear(result) ? CastToText(result) : result;
}

std::vector<Rule> MakeComparisonRules() {
  const ColumnSteps column;
  return {
      {kRelations, kAlways, ApplyToBothSides(MakeRelationAction(column))},
      {{kNullif}, kAlways, MakeRelationAction(column)},
      {{kNullif}, kAlways, CastResult(CastTemporalResultToText)},
      {kRelations | FunctionSet{kNullif}, HasComparisonTolerance, Replace(CompareWithTolerance)},
      {{kBetween}, kAlways, MakeBetweenAction(column)},
      {{kIn}, kAlways, MakeInAction(column)},
      {{kSimpleCase}, kAlways, MakeCaseAction()},
  };
}

}  // namespace

std::span<const Rule> GetCoercionRules() {
  static const auto& rules = *[] {
    auto* table = new std::vector<Rule>;
    for (const auto make_section :
         {MakeValidationRules, MakeBlobParameterRules, MakeTemporalParameterRules,
          MakeMistypedParameterRules, MakeFunctionRules, MakeComparisonRules}) {
      std::ranges::move(make_section(), std::back_inserter(*table));
    }
    return table;
  }();
  return rules;
}

}  // namespace twinleaf::expression
