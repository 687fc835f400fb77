#ifndef TWINLEAF_EXPRESSION_FULLTEXT_FULLTEXT_FUNCTIONS_H_
#define TWINLEAF_EXPRESSION_FULLTEXT_FULLTEXT_FUNCTIONS_H_

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

// The internal functions to which MATCH ... AGAINST is bound:
//
//   fulltext_match(search, mode, collation, NULL, column...)   whether the row is found
//   fulltext_rank(search, mode, collation, counts, column...)  its relevance
//   fulltext_counts(JSON array of the partitions' counts)      their sums
//
// `collation` is a stored id. Counts are the numbers of DocumentMatcher::SetDocumentCounts(), as
// text with spaces. fulltext_counts() is also an aggregate of such texts.
namespace twinleaf::fulltext {

// The bits of `mode`.
inline constexpr int64_t kBooleanMode = 1;
inline constexpr int64_t kFoldsDottedI = 2;

inline constexpr size_t kSearchArgument = 0;
inline constexpr size_t kModeArgument = 1;
inline constexpr size_t kCollationArgument = 2;
inline constexpr size_t kCountsArgument = 3;
inline constexpr size_t kFirstColumnArgument = 4;

// Returns the sums of the lists of counts in `lists`. Any other character than a space ends a list.
std::string MergeCountLists(std::string_view lists);

}  // namespace twinleaf::fulltext

#endif  // TWINLEAF_EXPRESSION_FULLTEXT_FULLTEXT_FUNCTIONS_H_
