#ifndef TWINLEAF_BASE_ERRORS_ADOPTION_H_
#define TWINLEAF_BASE_ERRORS_ADOPTION_H_

#include "base/errors.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kNoMatchingFulltextIndex{1191, "HY000"};
inline constexpr ErrorCode kCannotAddForeignKey{1215, "HY000"};
inline constexpr ErrorCode kInvalidFulltextColumn{1283, "HY000"};
inline constexpr ErrorCode kTemporaryTableInView{1352, "HY000"};
inline constexpr ErrorCode kFulltextOnTemporaryTable{1796, "HY000"};
inline constexpr ErrorCode kDisallowedGenerationExpression{3102, "HY000"};
inline constexpr ErrorCode kInvalidActionOnGeneratedColumn{3104, "HY000"};
inline constexpr ErrorCode kValueForGeneratedColumn{3105, "HY000"};
inline constexpr ErrorCode kUnsupportedOnGeneratedColumn{3106, "HY000"};
inline constexpr ErrorCode kGenerationReadsLaterColumn{3107, "HY000"};
inline constexpr ErrorCode kColumnNeededByGeneration{3108, "HY000"};
inline constexpr ErrorCode kGenerationReadsAutoIncrement{3109, "HY000"};
inline constexpr ErrorCode kInvisiblePrimaryKey{3522, "HY000"};
inline constexpr ErrorCode kVirtualColumnInForeignKey{3733, "HY000"};
inline constexpr ErrorCode kJsonExpressionIndex{3753, "42000"};
inline constexpr ErrorCode kExpressionIndexReadsAutoIncrement{3754, "HY000"};
inline constexpr ErrorCode kExpressionInPrimaryKey{3756, "HY000"};
inline constexpr ErrorCode kTextExpressionIndex{3757, "HY000"};
inline constexpr ErrorCode kDisallowedIndexFunction{3758, "HY000"};
inline constexpr ErrorCode kExpressionInFulltextIndex{3759, "HY000"};
inline constexpr ErrorCode kColumnAsIndexExpression{3762, "HY000"};
inline constexpr ErrorCode kDisallowedGenerationFunction{3763, "HY000"};
inline constexpr ErrorCode kColumnNeededByExpressionIndex{3837, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_ADOPTION_H_
