#ifndef TWINLEAF_TYPES_ERRORS_H_
#define TWINLEAF_TYPES_ERRORS_H_

#include "base/errors.h"

// The error codes of values and expressions.
namespace twinleaf::errors {

inline constexpr ErrorCode kColumnLengthTooBig{1074, "42000"};
inline constexpr ErrorCode kTooManySetMembers{1097, "HY000"};
inline constexpr ErrorCode kUnknownCharacterSet{1115, "42000"};

inline constexpr ErrorCode kCollationMismatch{1253, "42000"};
inline constexpr ErrorCode kGroupConcatTruncated{1260, "HY000"};
inline constexpr ErrorCode kOutOfRange{1264, "22003"};
inline constexpr ErrorCode kDataTruncated{1265, "01000"};
inline constexpr ErrorCode kIllegalCollationMix{1267, "HY000"};
inline constexpr ErrorCode kIllegalCollationTriple{1270, "HY000"};
inline constexpr ErrorCode kIllegalCollationList{1271, "HY000"};
inline constexpr ErrorCode kUnknownCollation{1273, "HY000"};
inline constexpr ErrorCode kDuplicateMember{1291, "HY000"};
inline constexpr ErrorCode kIncorrectValue{1292, "22007"};
inline constexpr ErrorCode kUnknownTimeZone{1298, "HY000"};
inline constexpr ErrorCode kSkippedTimestamp{1299, "HY000"};
inline constexpr ErrorCode kInvalidCharacterString{1300, "HY000"};
inline constexpr ErrorCode kResultTooLarge{1301, "HY000"};
inline constexpr ErrorCode kUnknownFunction{1305, "42000"};
inline constexpr ErrorCode kDivisionByZero{1365, "22012"};
inline constexpr ErrorCode kIncorrectColumnValue{1366, "HY000"};
inline constexpr ErrorCode kIllegalValue{1367, "22007"};
inline constexpr ErrorCode kDataTooLong{1406, "22001"};
inline constexpr ErrorCode kIncorrectFunctionValue{1411, "HY000"};
inline constexpr ErrorCode kScaleTooBig{1425, "42000"};
inline constexpr ErrorCode kPrecisionTooBig{1426, "42000"};
inline constexpr ErrorCode kScaleAbovePrecision{1427, "42000"};
inline constexpr ErrorCode kDisplayWidthTooBig{1439, "42000"};
inline constexpr ErrorCode kDateTimeOverflow{1441, "22008"};
inline constexpr ErrorCode kIncorrectLiteral{1525, "HY000"};
inline constexpr ErrorCode kArgumentCount{1582, "42000"};
inline constexpr ErrorCode kIncorrectParameters{1583, "42000"};
inline constexpr ErrorCode kResultOutOfRange{1690, "22003"};
inline constexpr ErrorCode kInvalidLogarithm{3020, "2201E"};
inline constexpr ErrorCode kIncorrectArgumentType{3064, "HY000"};
inline constexpr ErrorCode kInvalidJsonColumnValue{3140, "22032"};
inline constexpr ErrorCode kInvalidJsonArgument{3141, "22032"};
inline constexpr ErrorCode kInvalidJsonPath{3143, "42000"};
inline constexpr ErrorCode kInvalidJsonCharacterSet{3144, "22032"};
inline constexpr ErrorCode kInvalidJsonType{3146, "22032"};
inline constexpr ErrorCode kJsonPathWildcard{3149, "42000"};
inline constexpr ErrorCode kJsonRootPath{3153, "42000"};
inline constexpr ErrorCode kJsonOneOrAll{3154, "42000"};
inline constexpr ErrorCode kInvalidJsonCast{3156, "22018"};
inline constexpr ErrorCode kJsonTooDeep{3157, "22032"};
inline constexpr ErrorCode kJsonNullKey{3158, "22032"};
inline constexpr ErrorCode kJsonPathNotCell{3165, "42000"};
inline constexpr ErrorCode kMatchTimeout{3699, "HY000"};
inline constexpr ErrorCode kImpossibleConversion{3854, "HY000"};
inline constexpr ErrorCode kImpossibleParameterConversion{3988, "HY000"};
inline constexpr ErrorCode kRegexCharacterSetMismatch{3995, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_TYPES_ERRORS_H_
