#ifndef TWINLEAF_PLANNER_ERRORS_H_
#define TWINLEAF_PLANNER_ERRORS_H_

#include "base/errors.h"

// The error codes of name resolution and planning.
namespace twinleaf::planner {

inline constexpr ErrorCode kBadTable{1051, "42S02"};
inline constexpr ErrorCode kAmbiguousColumn{1052, "23000"};
inline constexpr ErrorCode kColumnNotGrouped{1055, "42000"};
inline constexpr ErrorCode kInvalidGroupKey{1056, "42000"};
inline constexpr ErrorCode kDuplicateColumnName{1060, "42S21"};
inline constexpr ErrorCode kDuplicateAlias{1066, "42000"};
inline constexpr ErrorCode kTargetTableInSubquery{1093, "HY000"};
inline constexpr ErrorCode kNoTablesUsed{1096, "HY000"};
inline constexpr ErrorCode kUnknownTargetTable{1109, "42S02"};
inline constexpr ErrorCode kColumnSpecifiedTwice{1110, "42000"};
inline constexpr ErrorCode kInvalidAggregateUse{1111, "HY000"};
inline constexpr ErrorCode kTooManyColumns{1117, "HY000"};
inline constexpr ErrorCode kValueCountMismatch{1136, "21S01"};
inline constexpr ErrorCode kColumnNotAggregated{1140, "42000"};
inline constexpr ErrorCode kUnknownIndex{1176, "42000"};
inline constexpr ErrorCode kIncorrectUsage{1221, "HY000"};
inline constexpr ErrorCode kColumnCountMismatch{1222, "21000"};
inline constexpr ErrorCode kOperandColumnCount{1241, "21000"};
inline constexpr ErrorCode kTableNotUpdatable{1288, "HY000"};
inline constexpr ErrorCode kColumnListMismatch{1353, "HY000"};
inline constexpr ErrorCode kInvalidView{1356, "HY000"};
inline constexpr ErrorCode kNoDefaultValue{1364, "HY000"};
inline constexpr ErrorCode kAggregateInOrder{3029, "HY000"};
inline constexpr ErrorCode kOrderNotInDistinct{3065, "HY000"};
inline constexpr ErrorCode kUnknownLockTable{3568, "HY000"};
inline constexpr ErrorCode kRecursionWithoutUnion{3573, "HY000"};
inline constexpr ErrorCode kRecursionWithoutAnchor{3574, "HY000"};
inline constexpr ErrorCode kAggregateInRecursion{3575, "HY000"};
inline constexpr ErrorCode kInvalidRecursiveReference{3577, "HY000"};
inline constexpr ErrorCode kUnknownWindow{3579, "HY000"};
inline constexpr ErrorCode kInvalidWindowInheritance{3581, "HY000"};
inline constexpr ErrorCode kInvalidFrame{3586, "HY000"};
inline constexpr ErrorCode kInvalidRangeFrame{3587, "HY000"};
inline constexpr ErrorCode kInvalidWindowUse{3593, "HY000"};
inline constexpr ErrorCode kInvalidGroupingArgument{3602, "HY000"};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_ERRORS_H_
