#ifndef TWINLEAF_EXPRESSION_FUNCTION_ID_H_
#define TWINLEAF_EXPRESSION_FUNCTION_ID_H_

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace twinleaf::expression {

// Identifies an operator or function. Synonyms share one id. The numbers are no stored or wire
// format: an encoded expression has the function's name.
enum class FunctionId : uint16_t {
  kNone,  // Of an expression that is no call, and of an unknown name.

  // Arithmetic operators.
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kIntegerDivide,

  // Bit operations.
  kBitwiseAnd,
  kBitwiseOr,
  kBitwiseXor,
  kShiftLeft,
  kShiftRight,
  kBitwiseNot,
  kBitCount,

  // Comparisons.
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kNullSafeEqual,
  kBetween,
  kIn,
  kLike,
  kStrcmp,
  kInterval,
  kGreatest,
  kLeast,
  kMemberOf,

  // Logical operators and choices.
  kAnd,
  kOr,
  kXor,
  kNot,
  kIsNull,
  kCase,
  kIf,
  kCoalesce,
  kIfnull,
  kNullif,
  kAnyValue,

  // Dates and times.
  kDateFormat,
  kTimeFormat,
  kStrToDate,
  kNow,
  kSysdate,
  kCurdate,
  kCurtime,
  kUtcTimestamp,
  kUtcDate,
  kUtcTime,
  kUnixTimestamp,
  kFromUnixtime,
  kConvertTz,
  kAtTimeZone,
  kDate,
  kTime,
  kTimestamp,
  kYear,
  kMonth,
  kDay,
  kHour,
  kMinute,
  kSecond,
  kMicrosecond,
  kQuarter,
  kWeekday,
  kDayofweek,
  kDayofyear,
  kWeek,
  kWeekofyear,
  kYearweek,
  kDayname,
  kMonthname,
  kLastDay,
  kToDays,
  kToSeconds,
  kFromDays,
  kMakedate,
  kMaketime,
  kTimeToSec,
  kSecToTime,
  kPeriodAdd,
  kPeriodDiff,
  kDateAdd,
  kDateSub,
  kTimestampdiff,
  kExtract,
  kAddtime,
  kSubtime,
  kTimediff,
  kDatediff,

  // Encodings and hashes.
  kHex,
  kUnhex,
  kConv,
  kBin,
  kOct,
  kToBase64,
  kFromBase64,
  kMd5,
  kSha1,
  kSha2,
  kAesEncrypt,
  kAesDecrypt,
  kRandomBytes,
  kCrc32,
  kGtidSubset,
  kGtidSubtract,
  kInetAton,
  kInetNtoa,
  kInet6Aton,
  kInet6Ntoa,
  kIsIpv4,
  kIsIpv6,
  kUuid,
  kIsUuid,
  kUuidToBin,
  kBinToUuid,

  // JSON.
  kJsonArray,
  kJsonObject,
  kJsonExtract,
  kJsonValue,
  kJsonUnquote,
  kJsonQuote,
  kJsonPretty,
  kJsonValid,
  kJsonType,
  kJsonDepth,
  kJsonLength,
  kJsonKeys,
  kJsonContains,
  kJsonContainsPath,
  kJsonSearch,
  kJsonOverlaps,
  kJsonSet,
  kJsonInsert,
  kJsonReplace,
  kJsonArrayAppend,
  kJsonArrayInsert,
  kJsonRemove,
  kJsonMergePatch,
  kJsonMergePreserve,

  // Mathematical functions.
  kAbs,
  kSign,
  kFloor,
  kCeiling,
  kRound,
  kTruncate,
  kFormat,
  kSqrt,
  kExp,
  kPow,
  kLn,
  kLog,
  kLog2,
  kLog10,
  kSin,
  kCos,
  kTan,
  kCot,
  kAsin,
  kAcos,
  kAtan,
  kDegrees,
  kRadians,
  kPi,
  kRand,

  // Strings.
  kRegexpLike,
  kRegexpInstr,
  kRegexpSubstr,
  kRegexpReplace,
  kConcat,
  kConcatWs,
  kMakeSet,
  kLength,
  kBitLength,
  kCharLength,
  kUpper,
  kLower,
  kLeft,
  kRight,
  kSubstring,
  kSubstringIndex,
  kLocate,
  kInstr,
  kReplace,
  kInsert,
  kRepeat,
  kSpace,
  kLpad,
  kRpad,
  kTrim,
  kLtrim,
  kRtrim,
  kReverse,
  kAscii,
  kOrd,
  kChar,
  kElt,
  kField,
  kFindInSet,
  kQuote,
  kCollate,
  kConvertUsing,
  kBinary,
  kCharset,
  kCollation,

  // Session state.
  kDatabase,
  kUser,
  kCurrentUser,
  kCurrentRole,
  kUuidShort,
  kVersion,
  kConnectionId,
  kRowCount,
  kFoundRows,
  kLastInsertId,
  kSleep,
  kGetLock,
  kReleaseLock,
  kReleaseAllLocks,
  kIsFreeLock,
  kIsUsedLock,

  // Aggregate and window functions, which MakeCall() refuses.
  kAvg,
  kBitAnd,
  kBitOr,
  kBitXor,
  kCount,
  kCumeDist,
  kDenseRank,
  kFirstValue,
  kGroupConcat,
  kJsonArrayagg,
  kJsonObjectagg,
  kLag,
  kLastValue,
  kLead,
  kMax,
  kMin,
  kNthValue,
  kNtile,
  kPercentRank,
  kRank,
  kRowNumber,
  kStddevPop,
  kStddevSamp,
  kSum,
  kVarPop,
  kVarSamp,

  // From here on, a statement cannot call the function by its name.
  kAliasOperand,
  kAssignToColumn,
  kBitInput,
  kBitOperand,
  kBlobParameter,
  kBlobText,
  kBytewiseAnd,
  kBytewiseBitCount,
  kBytewiseNot,
  kBytewiseOr,
  kBytewiseShiftLeft,
  kBytewiseShiftRight,
  kBytewiseXor,
  kCompareToScale,
  kComparedDate,
  kCompleteDate,
  kConvertibleText,
  kDateText,
  kDatetimeOperand,
  kDecimalOperand,
  kExactOperand,
  kExplicitCast,
  kFirstRow,
  kFloatOperand,
  kFulltextCounts,
  kFulltextMatch,
  kFulltextRank,
  kGetDecimalVariable,
  kGetUserVariable,
  kHasSecondRow,
  kIsFalse,
  kIsNotNull,
  kIsTrue,
  kJsonOperand,
  kJsonValidBytes,
  kNegate,
  kNullPeer,
  kParameterCast,
  kParameterTimeSum,
  kQuotient,
  kSetLastInsertId,
  kSetUserVariable,
  kSimpleCase,
  kSingleRow,
  kStatementTimestamp,
  kStoredFunction,
  kStoredFunctionWithEffects,
  kTemporalNumber,
  kTimeInput,
  kTimeItem,
  kTimeOperand,
  kTimestampOperand,
  kUnpaddedText,
  kUnsignedInput,
  kUtf8Operand,
  kYearInput,
  kYearOperand,
  kSignedSubtract,

  kEnd,
};

inline constexpr size_t kFunctionIdCount = static_cast<size_t>(FunctionId::kEnd);

// Returns kNone if no function has the case-insensitive `name`.
FunctionId FindFunctionId(std::string_view name);

// Returns the canonical lower-case name, or "" for kNone.
std::string_view GetFunctionName(FunctionId id);

// Returns whether the lower-case `name` is that of a function that only the binder may call.
bool IsInternalFunction(std::string_view name);

class FunctionSet {
 public:
  constexpr FunctionSet(std::initializer_list<FunctionId> ids) {
    for (const FunctionId id : ids) words_[GetWordIndex(id)] |= GetMask(id);
  }

  constexpr bool Contains(FunctionId id) const {
    return (words_[GetWordIndex(id)] & GetMask(id)) != 0;
  }

  constexpr FunctionSet operator|(FunctionSet other) const {
    for (size_t i = 0; i < words_.size(); ++i) other.words_[i] |= words_[i];
    return other;
  }
  constexpr FunctionSet operator~() const {
    FunctionSet complement = *this;
    for (uint64_t& word : complement.words_) word = ~word;
    return complement;
  }

  // Returns the ids from `first` to `last` inclusive.
  static constexpr FunctionSet MakeRange(FunctionId first, FunctionId last) {
    FunctionSet range = {};
    for (auto id = static_cast<size_t>(first); id <= static_cast<size_t>(last); ++id) {
      range = range | FunctionSet{static_cast<FunctionId>(id)};
    }
    return range;
  }

 private:
  static constexpr size_t GetWordIndex(FunctionId id) { return static_cast<size_t>(id) / 64; }
  static constexpr uint64_t GetMask(FunctionId id) {
    return uint64_t{1} << static_cast<size_t>(id) % 64;
  }

  std::array<uint64_t, kFunctionIdCount / 64 + 1> words_{};
};

// = <> < <= > >= <=>
inline constexpr FunctionSet kRelations =
    FunctionSet::MakeRange(FunctionId::kEqual, FunctionId::kNullSafeEqual);
// The functions that evaluate one of several branches by a condition.
inline constexpr FunctionSet kBranchingFunctions = {FunctionId::kIf, FunctionId::kCase,
                                                    FunctionId::kSimpleCase};
inline constexpr FunctionSet kJsonFunctions =
    FunctionSet::MakeRange(FunctionId::kJsonArray, FunctionId::kJsonMergePreserve) |
    FunctionSet{FunctionId::kJsonValidBytes};
inline constexpr FunctionSet kRegexFunctions =
    FunctionSet::MakeRange(FunctionId::kRegexpLike, FunctionId::kRegexpReplace);
inline constexpr FunctionSet kVariableReads = {FunctionId::kGetUserVariable,
                                               FunctionId::kGetDecimalVariable};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTION_ID_H_
